// The change that was made for a payment which was then cut off. Its fee counts towards the next try.

import type { Operation } from "../operation.ts";
import { nextNumber, operationAt } from "../store/past.ts";
import type { Purse } from "../store/purse.ts";
import type { Pointer } from "./pointers.ts";

/**
 * The number of the change whose notes a payment may take for fresh, if there is one. Where notes cost a
 * fee the wallet makes change only for a payment, so any at the end of the history has yet to be used.
 * For a request it must have filed that request's pointer.
 */
export function preparedFrom(
  purse: Purse,
  noteFee: bigint,
  pointer: Pointer | undefined,
): number | undefined {
  let from: number | undefined;
  for (let number = nextNumber(purse) - 1; noteFee > 0n && number >= 0; number--) {
    const change = operationAt(purse, number);
    if (change.kind !== "change") break;
    if (!change.problem && (!pointer || files(change, pointer))) from = number;
  }
  return from;
}

export function files({ pointsTo }: Operation, { salt, key, nonce }: Pointer): boolean {
  return pointsTo?.salt === salt && pointsTo.key === key && pointsTo.nonce === nonce;
}
