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
import { collectAll, memosOf, noncesUnder, recordsFrom } from "./search.ts";

/** The purse's next counter, if a copy has used it. Of the purses with no history, only a shop's asks. */
export async function counterOfCopy(
  { store, secrets, gateways }: Context,
  isShop = false,
): Promise<number | undefined> {
  for (;;) {
    const purse = await store.read();
    const { nextCounter, operations } = purse;
    if ((operations.length === 0 && !isShop) || operations.some(({ search }) => search))
      return undefined;
    const next = new Set([nextCounter, takeOwn({ ...purse })].filter((it) => it >= nextCounter));
    const records = await gateways.records([...next].map((it) => publicKey(secrets.tag(it))));
    if (!records.some(Boolean)) return undefined;
    // If this wallet has taken the counter meanwhile, the record may be its own, and only the next tag tells.
    if ((await store.read()).nextCounter === nextCounter) return nextCounter;
  }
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

/** Learns which deliveries a copy of this shop has taken. */
export async function learnSalesOfCopy(context: Context): Promise<void> {
  const { store, secrets } = context;
  await catchUpWithCopy(context, await counterOfCopy(context, true));
  // That look began past these tags, whose own requests may read their marks too late.
  const drafts = (await store.read()).operations.flatMap(({ draft }) => draft ?? []);
  const tags = new Set(drafts.map(({ counter }) => publicKey(secrets.tag(counter))));
  const marks = await noncesUnder(context, [...tags]);
  if (marks.length > 0) await store.update((purse) => markSeen(purse, marks));
}
