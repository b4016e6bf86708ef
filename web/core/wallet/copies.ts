// Noticing an exact copy of the purse that has gone on without it, such as the original of data that was put back.

import { publicKey } from "../protocol/signing.ts";
import { rememberAccount } from "./accounts.ts";
import type { Context } from "./context.ts";
import { markFiled, takeOwn } from "./counters.ts";
import { nonceIn } from "./memos.ts";
import { settleDoubt } from "./overtaken.ts";
import { markSeen } from "./past.ts";
import { raiseDoubt } from "./purse.ts";
import { listLocks } from "./restore.ts";
import { collectAll, memosOf, recordsFrom } from "./search.ts";

/** The purse's next counter, if a copy has used it. Of the purses with no history, only a shop's asks. */
export async function counterOfCopy(
  { store, secrets, gateways }: Context,
  isShop = false,
): Promise<number | undefined> {
  const purse = await store.read();
  const { nextCounter, operations } = purse;
  if ((operations.length === 0 && !isShop) || operations.some(({ search }) => search))
    return undefined;
  const next = new Set([nextCounter, takeOwn({ ...purse })].filter((it) => it >= nextCounter));
  const records = await gateways.records([...next].map((it) => publicKey(secrets.tag(it))));
  // Another tab may have taken the counter meanwhile.
  const isCopy = records.some(Boolean) && (await store.read()).nextCounter === nextCounter;
  return isCopy ? nextCounter : undefined;
}

/** Lists what the copy has locked from that counter on, and drops the notes that it has spent. */
export async function catchUpWithCopy(
  context: Context,
  counter: number | undefined,
): Promise<void> {
  if (counter === undefined) return;
  const filed = await recordsFrom(context, counter);
  const memos = await memosOf(context, filed);
  const found = await collectAll(context, filed, memos, [], () => false);
  await context.store.update((purse) => {
    for (const record of filed) {
      markFiled(purse, record.counter);
      rememberAccount(context.secrets, purse, record);
    }
    markSeen(purse, [...memos.values()].map(nonceIn));
    listLocks(context, purse, found);
    raiseDoubt(purse, "refusal");
  });
  await settleDoubt(context);
}
