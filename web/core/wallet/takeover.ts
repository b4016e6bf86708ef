// Becoming the one device of these words that pays requests in person.
//
// The device before stops once it reads this one's restore notice. It may have paid until then, which
// is after the restore's search. So the locks are looked for again once the notice is in the ledger.

import { worth } from "../protocol/notes.ts";
import type { Context } from "./context.ts";
import { seriesOf } from "./counters.ts";
import { payeeIn } from "./memos.ts";
import { readNotices } from "./overtaken.ts";
import { NAME, operationsNamed } from "./past.ts";
import { coins } from "./plan.ts";
import type { Purse } from "./purse.ts";
import { listLocks } from "./restore.ts";
import type { Runner } from "./runner.ts";
import { collectAll, memosOf, recordsOutside } from "./search.ts";

/**
 * Lists the locks that other devices made before this one's notice, if that is still to do.
 * It shows the member's past, so only a restore or the payment of a request may call it.
 */
export async function finishTakeover(context: Context, runner: Runner): Promise<void> {
  while (isDue(await runner.read())) await runner.once("takeover", () => listOthersLocks(context));
}

/** A wallet that has met another device since must be restored again anyway. */
function isDue({ takeover, hasMetOther }: Purse): boolean {
  return takeover === "announced" && !hasMetOther;
}

async function listOthersLocks(context: Context): Promise<void> {
  const { store, secrets } = context;
  // Another restored device may have filed its notice just before this one's, and not have locked yet.
  await readNotices(context);
  const before = await store.read();
  if (!isDue(before)) return;
  const filed = await recordsOutside(context, seriesOf(before.nextCounter));
  const memos = await memosOf(context, filed);
  const locks = filed.flatMap((record) => {
    const payee = payeeIn(secrets, memos.get(record.tag));
    return payee ? { record, name: NAME.locked(payee, worth(coins(record.denominations))) } : [];
  });
  const names = locks.map(({ name }) => name);
  const listed = await store.look((purse) => operationsNamed(purse, names));
  const unlisted = locks.filter((_, i) => !listed[i]).map(({ record }) => record);
  const found = await collectAll(context, unlisted, memos, [], () => false);
  await store.update((purse) => {
    listLocks(context, purse, found);
    // A restore that has begun meanwhile has another salt, and a later notice.
    if (purse.salt === before.salt && isDue(purse)) purse.takeover = "done";
  });
}
