// Noticing that another device has taken the money. See "Overtaken" in `docs/wallet.md`.

import { NEXT_GATEWAY_AFTER_MS, NOTICES_WAIT_MS, PAGE_NOTICES } from "../limits.ts";
import { Gateways } from "../net/gateways.ts";
import { checkPayment, dropSpent } from "./checks.ts";
import type { Context } from "./context.ts";
import { noticeLoss, showsNewLoss } from "./losses.ts";
import { follow } from "./following.ts";
import { nextNumber } from "./past.ts";
import { gather } from "./pile.ts";
import { holdsNothing, raiseDoubt, type Purse } from "./purse.ts";
import type { Secrets } from "./secrets.ts";

/**
 * Reads the new restore notices, and drops what another device has spent. It names a note only if it has
 * a reason to. It throws unless a quorum answers.
 */
export async function catchUp(context: Context): Promise<void> {
  await readNotices(context);
  await settleDoubt(context);
}

/** Before a token is made. Returns whether the mint answered in time. If not, it goes on asking. */
export async function catchUpBriefly(
  context: Context,
  alsoAsk?: (context: Context) => Promise<unknown>,
): Promise<boolean> {
  // The last gateway must have time to answer, whatever the others do.
  const { connection, mint, urls, crew } = context.gateways;
  const allAskedWithinMs = NOTICES_WAIT_MS - NEXT_GATEWAY_AFTER_MS;
  const gateways = new Gateways({ ...connection, allAskedWithinMs }, mint, urls, crew);
  const hasty = { ...context, gateways };
  const reading = Promise.all([readNotices(hasty), alsoAsk?.(hasty)]);
  const settling = succeeds(reading.then(() => settleDoubt(context)));
  const following = succeeds(follow(context));
  let timer;
  const late = new Promise<false>((end) => (timer = setTimeout(end, NOTICES_WAIT_MS, false)));
  const isAnswered = await Promise.race([succeeds(reading), late]);
  if (isAnswered) await Promise.race([following, late]);
  clearTimeout(timer);
  return isAnswered && settling;
}

/** Raises a doubt if another device has filed one with this wallet's MAC. */
export async function readNotices({ store, gateways, secrets }: Context): Promise<void> {
  for (let isAtEnd = false; !isAtEnd;) {
    const before = await store.read();
    const { read, undecided } = before.notices;
    const page = Math.floor(read / PAGE_NOTICES);
    const { notices, count, position } = await gateways.notices(page);
    if (showsNewLoss(before, position)) {
      await store.update((purse) => noticeLoss(purse, position));
      continue;
    }
    const start = page * PAGE_NOTICES;
    isAtEnd = notices.length < PAGE_NOTICES;
    if (start + notices.length <= read && undecided.length === 0) return;
    await store.update((purse) => {
      if (purse.losses !== before.losses) return void (isAtEnd = false);
      const known = purse.notices;
      const fresh = notices.filter((_, place) => start + place >= known.read);
      const matches = fresh.filter(({ id, mac }) => secrets.noticeMac(id) === mac);
      known.read = Math.max(known.read, start + notices.length);
      known.undecided.push(...matches.map(({ id }) => id));
      const isEmpty = holdsNothing(purse);
      // A restore must know the earlier ones, since after a loss the list is read again.
      if (isEmpty && purse.operations.some(({ search }) => search))
        known.own = [...new Set([...known.own, ...known.undecided.splice(0)])];
      // Later it skips none, since even an empty wallet may wait for a request.
      else if (isEmpty && read === 0) known.read = Math.max(known.read, count);
      sortOutNotices(secrets, purse);
    });
  }
}

/** Asks about the notes that are in doubt, and drops the spent ones. */
export async function settleDoubt(context: Context): Promise<void> {
  const { store, gateways } = context;
  for (;;) {
    const { doubt, notes, notices } = await store.look((it) => (it.doubt ? gather(it) : it));
    if (!doubt) return;
    const isOvertaken =
      doubt.cause === "migration" && (await gateways.spent(doubt.serials)).size > 0;
    if (doubt.cause !== "migration") await dropSpent(context, notes, doubt.cause === "restore");
    if (doubt.cause === "restore") {
      // The restore has shown the mint these tokens already.
      for await (const payment of store.scan(notices.operationsOvertaken)) {
        if (payment.kind === "send" && payment.status === "unclaimed")
          await checkPayment(context, payment, "overtaken");
      }
    }
    await store.update((purse) => {
      if (isOvertaken) noticeRestore(purse);
      else if (purse.doubt?.id === doubt.id) delete purse.doubt;
    });
  }
}

/** Another device may have used the tag of a request in flight, so only its answer tells whose notice that is. */
function sortOutNotices(secrets: Secrets, purse: Purse): void {
  const { notices, operations } = purse;
  const inFlight = operations.flatMap(({ draft }) =>
    draft?.inputs.kind === "restoring" ? secrets.noticeId(draft.counter) : [],
  );
  const strange = notices.undecided.filter((id) => !notices.own.includes(id));
  notices.undecided = strange.filter((id) => inFlight.includes(id));
  const news = strange.filter((id) => !inFlight.includes(id));
  notices.own.push(...news);
  if (news.length > 0) noticeRestore(purse);
}

function noticeRestore(purse: Purse): void {
  purse.hasMetOther = true;
  purse.notices.operationsOvertaken = nextNumber(purse);
  purse.notices.timesOvertaken = (purse.notices.timesOvertaken ?? 0) + 1;
  if (purse.doubt || !holdsNothing(purse)) raiseDoubt(purse, "restore");
}

function succeeds(work: Promise<unknown>): Promise<boolean> {
  return work.then(
    () => true,
    () => false,
  );
}
