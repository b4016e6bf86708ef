// Hashes that name their purpose, and the Ed25519 signatures on them.

import { ed25519 } from "@noble/curves/ed25519.js";
import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64urlnopad } from "@scure/base";
import { bytes, string, type Hex } from "./borsh.ts";

export const Signature = bytes(64);

/** What this thread's own Ed25519 is good for. */
interface Platform {
  importsKeysQuickly: boolean;
  /** By RFC 8032. That accepts less than ZIP 215 does, so only its yes is taken. */
  verify?(signature: Uint8Array, message: Uint8Array, key: Uint8Array): boolean;
}

let platform: Platform = { importsKeysQuickly: true };

export function usePlatform(other: Platform): void {
  platform = other;
}

/** `H(name, value)`, where the value is given as its encoded parts. */
export function hash(name: string, ...parts: Uint8Array[]): Hex {
  return bytesToHex(
    hasher(name)
      .update(concatBytes(...parts))
      .digest(),
  );
}

export function hasher(name: string): ReturnType<typeof blake3.create> {
  return blake3.create().update(string.write(`harbormint/1/${name}`));
}

export function publicKey(secret: Hex): Hex {
  return bytesToHex(ed25519.getPublicKey(hexToBytes(secret)));
}

/** The same as `publicKey` on each. A browser's own Ed25519, where it has one, is four times faster. */
export async function publicKeys(secrets: Hex[]): Promise<Hex[]> {
  if (!platform.importsKeysQuickly) return secrets.map(publicKey);
  const native = async (secret: Hex) => {
    const wrapped = hexToBytes(PKCS8_PREFIX + secret);
    const key = await crypto.subtle.importKey("pkcs8", wrapped, "Ed25519", true, ["sign"]);
    return bytesToHex(base64urlnopad.decode((await crypto.subtle.exportKey("jwk", key)).x!));
  };
  return Promise.all(secrets.map(native)).catch(() => secrets.map(publicKey));
}

export function sign(secret: Hex, digest: Hex): Hex {
  return bytesToHex(ed25519.sign(message(digest), hexToBytes(secret)));
}

export function isSigned(key: Hex, digest: Hex, signature: Hex): boolean {
  const signed = [hexToBytes(signature), message(digest), hexToBytes(key)] as const;
  return platform.verify?.(...signed) || ed25519.verify(...signed, { zip215: true });
}

/** The 43 bytes that a key signs in place of a hash. */
export function message(digest: Hex): Uint8Array {
  return concatBytes(utf8ToBytes("\x0aharbormint"), hexToBytes(digest));
}

/** What comes before an Ed25519 secret in RFC 8410. */
const PKCS8_PREFIX = "302e020100300506032b657004220420";
