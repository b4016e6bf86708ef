// Noticing an exact copy of the purse that has gone on without it, such as the original of data that was put back.

import { publicKey } from "../../protocol/signing.ts";
import { rememberAccounts } from "../operations/accounts.ts";
import type { Context } from "../context.ts";
import { markFiled, takeOwn } from "../operations/counters.ts";
import { bodyIn } from "../operations/pointers.ts";
import { checkOwnership } from "./notices.ts";
import { meet } from "./state.ts";
import { listLocks, rememberSales } from "../operations/restore.ts";
import { collectAll, findPointed, memosOf, recordsFrom } from "../operations/search.ts";

/** The purse's next counter, if a copy has used it. A purse with no history does not ask. */
export async function counterOfCopy({
  store,
  secrets,
  gateways,
}: Context): Promise<number | undefined> {
  for (;;) {
    const purse = await store.read();
    const { nextCounter, operations } = purse;
    if (operations.length === 0 || operations.some(({ search }) => search)) return undefined;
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
  const pointed = await findPointed(context, memos, [], 0n);
  const named = filed.filter(({ tag }) => bodyIn(context.secrets, memos.get(tag)));
  const found = await collectAll(context, [...named, ...pointed], memos, [], () => false);
  await context.store.update((purse) => {
    for (const record of filed) markFiled(purse, record.counter!);
    rememberAccounts(context.secrets, purse, [...filed, ...pointed]);
    rememberSales(context, purse, memos);
    listLocks(context, purse, found);
    meet(purse, "refused");
  });
  await checkOwnership(context);
}
