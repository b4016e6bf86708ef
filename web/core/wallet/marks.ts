// Telling the requests that a shop has made since its last restore, with no write for each.
//
// The words make a request the shop's own, but only the purse knows whether it has been paid. So a request's salt
// is a nonce, a mark of the words, and a mark of the purse's own salt, which each restore draws anew.

import { hexToBytes } from "@noble/hashes/utils.js";
import type { Hex } from "../protocol/borsh.ts";
import type { Terms } from "../protocol/payments.ts";
import { hash } from "../protocol/signing.ts";
import { seriesOf } from "./counters.ts";
import { newSalt, type Purse } from "./purse.ts";
import type { Secrets } from "./secrets.ts";

const NONCE_DIGITS = 16;
const MARK_DIGITS = 8;

export function markedSalt(
  secrets: Secrets,
  { salt }: Purse,
  nonce = newSalt().slice(0, NONCE_DIGITS),
): Hex {
  const mark = (of: Hex) =>
    hash("wallet/request-mark", hexToBytes(secrets.account() + nonce + of)).slice(0, MARK_DIGITS);
  return nonce + mark("") + mark(salt);
}

/** Whether an earlier release made this request. If that took a payment, the ledger has no mark of it. */
export function isUnmarked(secrets: Secrets, purse: Purse, { payee: { salt } }: Terms): boolean {
  const own = markedSalt(secrets, purse, salt.slice(0, NONCE_DIGITS));
  return !salt.startsWith(own.slice(0, -MARK_DIGITS));
}

/** Whether any payment of this request would be in the purse. */
export function knowsAllOf(secrets: Secrets, purse: Purse, terms: Terms): boolean {
  const { salt } = terms.payee;
  const own = markedSalt(secrets, purse, salt.slice(0, NONCE_DIGITS));
  if (!isUnmarked(secrets, purse, terms)) return salt === own || !!purse.lateSalts?.includes(salt);
  // It is an earlier release's, which the first device with these words may have handed out.
  return seriesOf(purse.nextCounter) === 0 && !purse.operations.some(({ search }) => search);
}
