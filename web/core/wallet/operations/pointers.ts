// What a request leaves in the ledger for a restore. See "Pointers" in `docs/payments.md`.

import { numberToBytesLE } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Hex } from "../../protocol/borsh.ts";
import { isSoundKey, type Payee } from "../../protocol/locks.ts";
import type { Secrets } from "../seed.ts";

/** A payee's address, or a token's stamp and the tag of the request that it pays. */
export type Body = Pick<Payee, "salt" | "key">;

/** A payer's: the address of the request that it pays, and the nonce that its memo must have. */
export type Pointer = Payee & { nonce: Hex };

/** In a body, it says that the token is not taken yet. */
export const NO_STAMP = "00".repeat(16);

export function memoOf(secrets: Secrets, requestSalt: Hex, body: Body | undefined): Hex {
  const nonce = requestSalt.slice(0, NONCE_DIGITS);
  return nonce + padded(secrets, nonce, body ? body.salt + body.key : NO_STAMP + NO_KEY);
}

/** What a payment says under the tag of its key, and a take-back under its token's return tag. */
export function bodyOfPayment(amount: bigint, tag: Hex): Body {
  return { salt: bytesToHex(numberToBytesLE(amount, NO_STAMP.length / 2)), key: tag };
}

/** A stamp is far larger than any amount. */
export const isOfPayment = ({ salt }: Body): boolean => salt.endsWith("00".repeat(8));

/** Somebody else's memo gives none, or one that means nothing. */
export function bodyIn(secrets: Secrets, memo: Hex | null | undefined): Payee | undefined {
  const body = memo && opened(secrets, memo);
  return body && body.key !== NO_KEY && isSoundKey(body.key)
    ? { federation: secrets.federationId, ...body }
    : undefined;
}

/** What a shop's pointer has in place of a salt. It has no key. */
export function pageIn(secrets: Secrets, memo: Hex): Hex | undefined {
  const { salt, key } = opened(secrets, memo);
  return key === NO_KEY && salt !== NO_STAMP ? salt : undefined;
}

export const nonceIn = (memo: Hex): Hex => memo.slice(0, NONCE_DIGITS);

const NONCE_DIGITS = 2 * 8;
const NO_KEY = "00".repeat(32);

function opened(secrets: Secrets, memo: Hex): Body {
  const body = padded(secrets, nonceIn(memo), memo.slice(NONCE_DIGITS));
  return { salt: body.slice(0, NO_STAMP.length), key: body.slice(NO_STAMP.length) };
}

function padded(secrets: Secrets, nonce: Hex, body: Hex): Hex {
  const pad = secrets.memoPad(nonce);
  return bytesToHex(hexToBytes(body).map((byte, i) => byte ^ pad[i]!));
}
