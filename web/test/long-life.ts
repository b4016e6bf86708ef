// A wallet with a long past, without living it.

import type { Purse, RecordStore } from "../core/index.ts";

/**
 * Repeats its operations, which must all be over or unclaimed, up to `count`. Each repeat has a token, a
 * transfer and 8 notes of its own.
 */
export function lengthened(purse: Purse, count: number): Purse {
  const [operations, seen] = [[...purse.operations], new Set(purse.seen)];
  for (let number = operations.length; number < count; number++) {
    const model = purse.operations[number % purse.operations.length]!;
    const own = (hex: string) => number.toString(16).padStart(8, "0") + hex.slice(8);
    const { tokenId, serials, transfer } = model;
    const differences = {
      ...(tokenId && { tokenId: own(tokenId) }),
      ...(serials && { serials: serials.map(own) }),
      ...(transfer && { transfer: { ...transfer, nonce: own(transfer.nonce) } }),
    };
    operations.push({ ...model, number, ...(differences as object) });
    for (let note = 0; note < 8; note++) seen.add(own(`${note}`.repeat(64)));
  }
  return { ...purse, operations, seen };
}

/** As earlier releases kept it. */
export function storeWhole(store: RecordStore, purse: Purse): Promise<void> {
  return store.transact(() => ({ replacesAll: true, records: new Map([["purse", purse]]) }));
}
