// The arithmetic of BLS12-381 that notes need. Plain JavaScript does it anywhere, and `wasm-curve.ts` faster.

import { mulAddUnsafe } from "@noble/curves/abstract/curve.js";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import type { Hex } from "./borsh.ts";
import { SUITE } from "./keysets.ts";

/** A point of G1's subgroup, as plain data. Infinity is (0, 0). */
export type Point = { x: bigint; y: bigint };

export interface Curve {
  /** As RFC 9380 does, under `SUITE`. */
  hash(message: Hex): Point;
  /** Reads 48 or 96 bytes. It throws unless they are on the curve and in the subgroup. */
  parse(hex: Hex): Point;
  /** The scalar is a secret. */
  multiply(point: Point, scalar: bigint): Point;
  weightedSum(points: Point[], weights: bigint[]): Point;
  /** Whether the product of the pairings is 1. Each key is a point of G2, from a pinned federation file. */
  isPairingOne(pairs: [key: Hex, point: Point][]): boolean;
}

export const PLAIN_CURVE: Curve = {
  hash: (message) => bls12_381.G1.hashToCurve(hexToBytes(message), { DST: SUITE }).toAffine(),
  parse: (hex) => G1.fromHex(hex).toAffine(),
  multiply: (point, scalar) => G1.fromAffine(point).multiply(scalar).toAffine(),
  weightedSum: (points, weights) =>
    mulAddUnsafe(
      G1,
      points.map((it) => G1.fromAffine(it)),
      weights,
    ).toAffine(),
  isPairingOne(pairs) {
    const { Fp12 } = bls12_381.fields;
    const product = bls12_381.millerLoopBatch(pairs.map(([key, { x, y }]) => [linesOf(key), x, y]));
    return Fp12.eql(Fp12.finalExponentiate(product), Fp12.ONE);
  },
};

/** The one in use on this thread. */
export let curve = PLAIN_CURVE;

export function useCurve(other: Curve): void {
  curve = other;
}

/** It never forgets, so it is only for the mint's keys. */
export function remembering<T>(prepare: (key: Hex) => T): (key: Hex) => T {
  const known = new Map<Hex, T>();
  return (key) => known.get(key) ?? known.set(key, prepare(key)).get(key)!;
}

const G1 = bls12_381.G1.Point;

const linesOf = remembering((key) => {
  const point = bls12_381.G2.Point.fromHex(key);
  if (point.is0()) throw new Error("a mint key is zero");
  return bls12_381.utils.calcPairingPrecomputes(point);
});
