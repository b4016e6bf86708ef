// Blind BLS signatures: hiding a serial from the mint, and checking the note that comes back.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { Code, Problem } from "../errors.ts";
import { DENOMINATIONS } from "../limits.ts";
import { bytes, bytes32, struct, u8, where, type Hex, type Value } from "./borsh.ts";
import { curve, type Point } from "./curve.ts";
import type { Federation } from "./federation.ts";
import { KeysetId } from "./keysets.ts";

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
export type Hashed = Point;

export function hashToG1(serial: Hex): Hashed {
  return curve.hash(serial);
}

export function blind(hashed: Hashed, factor: bigint): Hex {
  return toG1(curve.multiply(hashed, factor));
}

/** The result is not money until it has passed `verifySigned`. */
export function unblind(blindSignature: Hex, factor: bigint): Point {
  return curve.multiply(point(blindSignature), Fr.inv(factor));
}

export function toG1({ x, y }: Point): Hex {
  return bytesToHex(Fp.toBytes(x)) + bytesToHex(Fp.toBytes(y));
}

export const shorten = (signature: Hex): Hex => toShortG1(point(signature));
export const lengthen = (signature: Hex): Hex => toG1(point(signature));

/** Throws unless the mint has signed every one of the notes. */
export function verifyNotes(mint: Federation, notes: readonly Note[]): void {
  verifyKeyed(keyed(mint, notes));
}

/** What it takes to verify the notes, as plain data. */
export function keyed({ keysets }: Federation, notes: readonly Note[]) {
  return notes.map(({ keyset, denomination, serial, signature }) => {
    return { key: keysets.mintKey(keyset, denomination), serial, signature };
  });
}

/** Takes signatures of either length, and returns them long. Throws unless all verify. */
export function verifyKeyed(notes: ReturnType<typeof keyed>): Hex[] {
  const signed = notes.map(({ key, serial, signature }) => {
    return { key, signature: point(signature), hashed: hashToG1(serial) };
  });
  verifySigned(signed);
  return signed.map(({ signature }) => toG1(signature));
}

/**
 * Each signature gets a secret random weight, so that errors cannot cancel out. Then one Miller loop
 * for each mint key will do, in place of two pairings for each note.
 */
export function verifySigned(signed: { key: Hex; hashed: Hashed; signature: Point }[]): void {
  if (signed.length === 0) return;
  const weighted = signed.map((it) => ({ ...it, weight: bytesToNumberBE(randomBytes(8)) + 1n }));
  const sum = (some: typeof weighted, of: "hashed" | "signature") =>
    curve.weightedSum(
      some.map((it) => it[of]),
      some.map(({ weight }) => weight),
    );
  const pairs = [...new Set(signed.map(({ key }) => key))].map((key): [Hex, Point] => [
    key,
    sum(
      weighted.filter((it) => it.key === key),
      "hashed",
    ),
  ]);
  pairs.push([MINUS_G2_GENERATOR, sum(weighted, "signature")]);
  if (!orForged(() => curve.isPairingOne(pairs))) throw forged();
}

const { Fp, Fr } = bls12_381.fields;
const MINUS_G2_GENERATOR = bls12_381.G2.Point.BASE.negate().toHex();

/** The curve checks the subgroup. Infinity and a second encoding are left to us. */
function point(hex: Hex): Point {
  const parsed = orForged(() => curve.parse(hex));
  const again = hex.length === 2 * 48 ? toShortG1(parsed) : toG1(parsed);
  if (parsed.y === 0n || again !== hex) throw forged();
  return parsed;
}

/** The top bit says that it is compressed, and the third that its y is the larger of the two. */
function toShortG1({ x, y }: Point): Hex {
  const bytes = Fp.toBytes(x);
  bytes[0]! |= 2n * y > Fp.ORDER ? 0xa0 : 0x80;
  return bytesToHex(bytes);
}

function orForged<T>(work: () => T): T {
  try {
    return work();
  } catch {
    throw forged();
  }
}

function forged(): Problem {
  return new Problem(Code.forgedNote, "A note does not carry the mint's signature.");
}
