// A lock's payee, kept in the ledger for a restore. See "Locked notes" in `docs/wallet.md`.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { DENOMINATIONS } from "../limits.ts";
import type { Hex } from "../protocol/borsh.ts";
import type { Payee } from "../protocol/locks.ts";
import type { Secrets } from "./secrets.ts";

/** Whether these are the binary digits of some amount. */
export function couldBeLocked(denominations: number[]): boolean {
  const lower = denominations.filter((it) => it < DENOMINATIONS - 1);
  return new Set(lower).size === lower.length;
}

export function memoOf(secrets: Secrets, requestSalt: Hex, payee: Payee | undefined): Hex {
  const nonce = requestSalt.slice(0, NONCE_DIGITS);
  return nonce + padded(secrets, nonce, payee ? payee.salt + payee.key : NOBODY);
}

export function payeeIn(secrets: Secrets, memo: Hex | null | undefined): Payee | undefined {
  const address = memo && padded(secrets, nonceIn(memo), memo.slice(NONCE_DIGITS));
  if (!address || address === NOBODY) return undefined;
  const [salt, key] = [address.slice(0, SALT_DIGITS), address.slice(SALT_DIGITS)];
  return { federation: secrets.federationId, salt, key };
}

export const nonceIn = (memo: Hex): Hex => memo.slice(0, NONCE_DIGITS);

const NONCE_DIGITS = 2 * 8;
const SALT_DIGITS = 2 * 16;
const NOBODY = "00".repeat(48);

function padded(secrets: Secrets, nonce: Hex, address: Hex): Hex {
  const pad = secrets.memoPad(nonce);
  return bytesToHex(hexToBytes(address).map((byte, i) => byte ^ pad[i]!));
}
