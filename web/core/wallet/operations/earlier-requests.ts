// A shop's requests that an earlier release made. That took their payments under its own tags, so only
// its purse knows whether one is paid.

import { hexToBytes } from "@noble/hashes/utils.js";
import type { Hex } from "../../protocol/borsh.ts";
import type { Terms } from "../../protocol/payments.ts";
import { hash } from "../../protocol/signing.ts";
import { seriesOf } from "./counters.ts";
import type { Purse } from "../store/purse.ts";
import type { Secrets } from "../seed.ts";

/** Whether any payment of this request would be in the purse. */
export function knowsAllOf(secrets: Secrets, purse: Purse, { payee: { salt } }: Terms): boolean {
  // In release 1de76c81 a salt is a nonce, a mark of the words, and a mark of the purse's salt, which a restore changes.
  const nonce = salt.slice(0, 2 * 8);
  const mark = (of: Hex) =>
    hash("wallet/request-mark", hexToBytes(secrets.account() + nonce + of)).slice(0, 2 * 4);
  if (salt.startsWith(nonce + mark(""))) return salt.endsWith(mark(purse.salt));
  // Before that it was random, and the first device with these words may have handed it out.
  return seriesOf(purse.nextCounter) === 0;
}
