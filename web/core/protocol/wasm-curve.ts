// The same arithmetic in WebAssembly, by mcl. It is a file of its own because it is 600 KB.

import { hash_to_field } from "@noble/curves/abstract/hash-to-curve.js";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import mcl from "mcl-wasm";
import { remembering, type Curve, type Point } from "./curve.ts";
import { SUITE } from "./keysets.ts";

/** It rejects where WebAssembly is switched off. */
export async function loadWasmCurve(): Promise<Curve> {
  await mcl.init(mcl.BLS12_381);
  mcl.setMapToMode(mcl.IRTF);
  mcl.setETHserialization(true);
  // Only `parse` takes a point of G1 from outside, and checks it by itself.
  mcl.verifyOrderG1(false);
  mcl.verifyOrderG2(true);
  return WASM_CURVE;
}

const WASM_CURVE: Curve = {
  hash(message) {
    // The library's own hash has a fixed domain. Its map clears the cofactor, which commutes with the sum.
    const elements = hash_to_field(hexToBytes(message), 2, {
      ...bls12_381.G1.defaults,
      DST: SUITE,
    });
    const [p, q] = elements.map(([u]) => made(new mcl.Fp(), u!.toString(16)).mapToG1());
    return plain(mcl.add(p!, q!));
  },
  parse(hex) {
    const point =
      hex.length === 2 * 48
        ? mcl.deserializeHexStrToG1(hex)
        : made(new mcl.G1(), `1 ${hex.slice(0, 2 * 48)} ${hex.slice(2 * 48)}`);
    if (!point.isValid() || !point.isValidOrder()) throw new Error("it is not in the subgroup");
    return plain(point);
  },
  multiply: (point, scalar) => plain(product(point, scalar)),
  // `mulVec` would put a long token on the module's small stack.
  weightedSum: (points, weights) =>
    plain(points.reduce((sum, it, i) => mcl.add(sum, product(it, weights[i]!)), new mcl.G1())),
  isPairingOne(pairs) {
    const loops = pairs.map(([key, point]) => mcl.precomputedMillerLoop(own(point), linesOf(key)));
    return mcl.finalExp(loops.reduce((all, it) => mcl.mul(all, it))).isOne();
  },
};

const linesOf = remembering((key) => {
  const point = mcl.deserializeHexStrToG2(key);
  if (point.isZero()) throw new Error("a mint key is zero");
  return new mcl.PrecomputedG2(point);
});

function product(point: Point, scalar: bigint): mcl.G1 {
  return mcl.mul(own(point), made(new mcl.Fr(), scalar.toString(16)));
}

function own({ x, y }: Point): mcl.G1 {
  return made(new mcl.G1(), y === 0n ? "0" : `1 ${x.toString(16)} ${y.toString(16)}`);
}

function plain(point: mcl.G1): Point {
  const [, x = "0", y = "0"] = point.getStr(16).split(" ");
  return { x: BigInt(`0x${x}`), y: BigInt(`0x${y}`) };
}

function made<T extends mcl.Fp | mcl.Fr | mcl.G1>(value: T, hex: string): T {
  value.setStr(hex, 16);
  return value;
}
