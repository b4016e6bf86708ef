// Both implementations of the curve give the same answers, and refuse the same points.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { random32 } from "../core/protocol/borsh.ts";
import { PLAIN_CURVE, useCurve } from "../core/protocol/curve.ts";
import { blind, expand, hashToG1, lengthen, shorten, toG1 } from "../core/protocol/notes.ts";
import { unblind, verifyNotes, type Note } from "../core/protocol/notes.ts";
import { loadWasmCurve } from "../core/protocol/wasm-curve.ts";
import { exampleMint, repeated, vector } from "./example.ts";

const { Fp } = bls12_381.fields;
const G1 = bls12_381.G1.Point;
const mint = exampleMint();
const hex = (value: bigint) => value.toString(16).padStart(96, "0");

function signed(denomination: number): Note {
  const serial = random32();
  const signature = G1.fromAffine(PLAIN_CURVE.hash(serial)).multiply(BigInt(1000 + denomination));
  return { keyset: mint.keysets.active, denomination, serial, signature: signature.toHex(false) };
}

for (const [name, curve] of Object.entries({ plain: PLAIN_CURVE, wasm: await loadWasmCurve() })) {
  test(`the ${name} curve blinds and unblinds as the vectors and the library do`, () => {
    useCurve(curve);
    const { factor } = expand(repeated("23"));
    assert.equal(blind(hashToG1(vector("output.serial")), factor), vector("output.blinded"));
    for (let round = 0; round < 20; round++) {
      const [serial, { factor }] = [random32(), expand(random32())];
      const point = G1.fromAffine(PLAIN_CURVE.hash(serial));
      const blinded = blind(hashToG1(serial), factor);
      assert.equal(blinded, point.multiply(factor).toHex(false), serial);
      assert.equal(toG1(unblind(blinded, factor)), point.toHex(false), serial);
      assert.equal(shorten(point.toHex(false)), point.toHex(true), serial);
      assert.equal(lengthen(point.toHex(true)), point.toHex(false), serial);
    }
  });

  test(`the ${name} curve takes each point in one form only, and none outside the subgroup`, () => {
    useCurve(curve);
    const { x, y } = G1.BASE.toAffine();
    const outside = { x: 4n, y: Fp.sqrt(68n) };
    for (const long of [
      hex(outside.x) + hex(outside.y),
      hex(0n) + hex(2n),
      hex(x) + hex(y + 1n),
      hex(x) + hex(y + Fp.ORDER),
      hex(x + 2n ** 383n) + hex(y),
      hex(x + 2n ** 381n) + hex(y),
      hex(2n ** 382n) + hex(0n),
      hex(0n) + hex(0n),
    ])
      assert.throws(() => shorten(long), { code: 111 }, long);
    const flag = 2n ** 383n;
    for (const short of [
      flag + 4n,
      flag,
      flag + 1n,
      x,
      flag + 2n ** 382n,
      flag + 2n ** 382n + x,
      flag + Fp.ORDER,
    ])
      assert.throws(() => lengthen(hex(short)), { code: 111 }, hex(short));
  });

  test(`the ${name} curve verifies notes, and no forgery among them`, () => {
    useCurve(curve);
    const [a, b, c] = [signed(3), signed(3), signed(7)];
    verifyNotes(mint, [a, b, c]);
    const shifted = (note: Note, by: typeof G1.BASE) => ({
      ...note,
      signature: G1.fromHex(note.signature).add(by).toHex(false),
    });
    for (const forged of [
      [a, b, { ...c, denomination: 8 }],
      [a, { ...b, serial: random32() }, c],
      [
        { ...a, signature: b.signature },
        { ...b, signature: a.signature },
      ],
      [shifted(a, G1.BASE), shifted(b, G1.BASE.negate())],
    ])
      assert.throws(() => verifyNotes(mint, forged), { code: 111 });
  });
}
