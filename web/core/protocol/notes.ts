// Blind BLS signatures: hiding a serial from the mint, and checking the note that comes back.

import { mulAddUnsafe } from "@noble/curves/abstract/curve.js";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { Code, Problem } from "../errors.ts";
import { DENOMINATIONS } from "../limits.ts";
import { bytes, bytes32, struct, u8, where, type Hex, type Value } from "./borsh.ts";
import { KeysetId, SUITE, type Federation } from "./federation.ts";

export const G1 = bytes(96);
export const ShortG1 = bytes(48);
export const Denomination = where(u8, (exponent) => exponent < DENOMINATIONS);
export const Note = struct({
  keyset: KeysetId,
  denomination: Denomination,
  serial: bytes32,
  signature: G1,
});
export type Note = Value<typeof Note>;

export function worth(notes: readonly { denomination: number }[]): bigint {
  return notes.reduce((sum, { denomination }) => sum + (1n << BigInt(denomination)), 0n);
}

/** The Ed25519 secret and the blinding factor that an output's seed stands for. */
export function expand(seed: Hex): { secret: Hex; factor: bigint } {
  const stream = blake3(utf8ToBytes("harbormint/1/output"), { key: hexToBytes(seed), dkLen: 96 });
  const factor = Fr.create(bytesToNumberBE(stream.subarray(32))) || 1n;
  return { secret: bytesToHex(stream.subarray(0, 32)), factor };
}

/** A serial as a point. It is dear to compute, so it is kept from blinding until verifying. */
export type Hashed = { x: bigint; y: bigint };

export function hashToG1(serial: Hex): Hashed {
  return bls12_381.G1.hashToCurve(hexToBytes(serial), { DST: SUITE }).toAffine();
}

export function blind(hashed: Hashed, factor: bigint): Hex {
  return toG1(Point.fromAffine(hashed).multiply(factor));
}

/** The result is not money until it has passed `verifySigned`. */
export function unblind(blindSignature: Hex, factor: bigint): Point {
  return point(blindSignature).multiply(Fr.inv(factor));
}

/** For a point of our own making. The library's `toHex` would spend 1 ms on checking its subgroup. */
export function toG1(point: Point): Hex {
  const { x, y } = point.toAffine();
  return bytesToHex(Fp.toBytes(x)) + bytesToHex(Fp.toBytes(y));
}

export const shorten = (signature: Hex): Hex => point(signature).toHex(true);
export const lengthen = (signature: Hex): Hex => point(signature).toHex(false);

/** Throws unless the mint has signed every one of the notes. */
export function verifyNotes(mint: Federation, notes: readonly Note[]): void {
  verifySigned(
    notes.map(({ keyset, denomination, serial, signature }) => ({
      key: mint.mintKey(keyset, denomination),
      signature: point(signature),
      hashed: hashToG1(serial),
    })),
  );
}

/**
 * Each signature gets a secret random weight, so that errors cannot cancel out. Then one Miller loop
 * for each mint key will do, in place of two pairings for each note.
 */
export function verifySigned(signed: { key: Hex; hashed: Hashed; signature: Point }[]): void {
  if (signed.length === 0) return;
  const weighted = signed.map((it) => ({ ...it, weight: bytesToNumberBE(randomBytes(8)) + 1n }));
  const sum = (some: typeof weighted, of: (it: (typeof signed)[0]) => Point) =>
    mulAddUnsafe(
      Point,
      some.map(of),
      some.map(({ weight }) => weight),
    );
  const pairs = [...new Set(signed.map(({ key }) => key))].map((key): [Hex, Point] => {
    return [
      key,
      sum(
        weighted.filter((it) => it.key === key),
        ({ hashed }) => Point.fromAffine(hashed),
      ),
    ];
  });
  pairs.push([G2_GENERATOR, sum(weighted, ({ signature }) => signature).negate()]);
  const loops = pairs.map(([key, g1]): Loop => {
    const { x, y } = g1.toAffine();
    return [prepared(key), x, y];
  });
  if (!Fp12.eql(Fp12.finalExponentiate(bls12_381.millerLoopBatch(loops)), Fp12.ONE)) throw forged();
}

const { Fp, Fr, Fp12 } = bls12_381.fields;
const { Point } = bls12_381.G1;
type Point = typeof Point.BASE;
type Loop = Parameters<typeof bls12_381.millerLoopBatch>[0][number];

const G2_GENERATOR = bls12_381.G2.Point.BASE.toHex();
/** It only ever holds the keys of a pinned federation file. */
const preparedKeys = new Map<Hex, Loop[0]>();

function prepared(key: Hex): Loop[0] {
  let lines = preparedKeys.get(key);
  if (!lines) {
    const g2 = bls12_381.G2.Point.fromHex(key);
    if (g2.is0()) throw forged();
    preparedKeys.set(key, (lines = bls12_381.utils.calcPairingPrecomputes(g2)));
  }
  return lines;
}

/** The library checks the curve and the subgroup. Infinity and a second encoding are left to us. */
function point(hex: Hex): Point {
  try {
    const parsed = Point.fromHex(hex);
    if (!parsed.is0() && parsed.toHex(hex.length === 2 * 48) === hex) return parsed;
  } catch {}
  throw forged();
}

function forged(): Problem {
  return new Problem(Code.forgedNote, "A note does not carry the mint's signature.");
}
