// Notes whose serial only one payee can sign for. See "Locked notes" in `docs/protocol.md`.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { SOUND_KEYS_MAX } from "../limits.ts";
import { bytes, bytes32, struct, u8, where, type Hex, type Value } from "./borsh.ts";
import { hash, message } from "./signing.ts";

export const Payee = struct({
  federation: bytes32,
  salt: bytes(16),
  key: where(bytes32, isSoundKey),
});
export type Payee = Value<typeof Payee>;

export interface Lock {
  keyset: Hex;
  denomination: number;
  nonce: Hex;
}

/** The serial of a locked note, and the tweak that leads to it from the payee's key. */
export function lock(
  payee: Payee,
  { keyset, denomination, nonce }: Lock,
): { serial: Hex; tweak: Hex } {
  const tweak = hash(
    "lock",
    Payee.write(payee),
    hexToBytes(keyset),
    u8.write(denomination),
    hexToBytes(nonce),
  );
  const serial = Point.fromHex(payee.key).add(Point.BASE.multiply(scalar(hexToBytes(tweak))));
  return { serial: serial.toHex(), tweak };
}

/** Signs as RFC 8032 §5.1.6 does, with the scalar and the prefix of the payee's key both tweaked. */
export function signLocked(payeeSecret: Hex, tweak: Hex, digest: Hex): Hex {
  const payee = ed25519.utils.getExtendedPublicKey(hexToBytes(payeeSecret));
  const secret = Fn.add(payee.scalar, scalar(hexToBytes(tweak)));
  // Two signatures on one id under one prefix would give the payer the payee's key.
  const prefix = sha512(concatBytes(payee.prefix, hexToBytes(tweak))).subarray(0, 32);

  const r = scalar(sha512(concatBytes(prefix, message(digest))));
  const commitment = Point.BASE.multiply(r).toBytes();
  const serial = Point.BASE.multiply(secret).toBytes();
  const challenge = scalar(sha512(concatBytes(commitment, serial, message(digest))));
  return bytesToHex(concatBytes(commitment, Fn.toBytes(Fn.add(r, Fn.mul(challenge, secret)))));
}

/** The Diffie-Hellman secret of an Ed25519 secret and a sound key. */
export function sharedSecret(secret: Hex, key: Hex): Uint8Array {
  const own = ed25519.utils.getExtendedPublicKey(hexToBytes(secret));
  return Point.fromHex(key).multiply(own.scalar).toBytes();
}

const { Point } = ed25519;
const { Fn } = Point;

function scalar(littleEndian: Uint8Array): bigint {
  return Fn.create(bytesToNumberLE(littleEndian));
}

/** The test takes milliseconds, and a payee is encoded for each of its notes and at each look at its request. */
const soundKeys = new Set<Hex>();

export function isSoundKey(key: Hex): boolean {
  if (soundKeys.has(key)) return true;
  try {
    const point = Point.fromHex(key);
    if (point.toHex() !== key || !point.isTorsionFree() || point.is0()) return false;
  } catch {
    return false;
  }
  if (soundKeys.size >= SOUND_KEYS_MAX) soundKeys.clear();
  soundKeys.add(key);
  return true;
}
