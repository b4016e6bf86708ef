// Noticing that another device has taken the money. See "Overtaken" in `docs/wallet.md`.

import { ignoreSilence } from "../../errors.ts";
import { NEXT_GATEWAY_AFTER_MS, NOTICES_WAIT_MS, PAGE_NOTICES } from "../../limits.ts";
import { Gateways } from "../../net/gateways.ts";
import { untilCutOff } from "../../net/http.ts";
import { sleep } from "../../net/vanishing.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { dropAll, dropSpent, noteSpent } from "../operations/check.ts";
import type { Context } from "../context.ts";
import { noticeLoss, showsNewLoss } from "./losses.ts";
import { follow } from "../operations/amendments.ts";
import type { Operation } from "../operation.ts";
import { meet } from "./state.ts";
import { nextNumber, operationAt } from "../store/past.ts";
import { gather } from "../store/pile.ts";
import { holdsNothing, type Purse } from "../store/purse.ts";
import { inputsOfRestore } from "./taken-back.ts";
import type { Secrets } from "../seed.ts";

/**
 * Reads the new restore notices, and drops what another device has spent. It names a note only if it has
 * a reason to. It throws unless a quorum answers.
 */
export async function catchUp(context: Context): Promise<void> {
  await readNotices(context);
  await checkOwnership(context);
}

/**
 * Before a token is made. Returns whether the mint has answered. A slow one may know the notes to be spent, so
 * this gives up early only if no gateway can be reached. It then goes on asking.
 */
export async function catchUpToPay(
  context: Context,
  alsoAsk?: (context: Context) => Promise<unknown>,
): Promise<boolean> {
  // The last gateway must have time to answer, whatever the others do.
  const { connection, mint, urls, crew } = context.gateways;
  const allAskedWithinMs = NOTICES_WAIT_MS - NEXT_GATEWAY_AFTER_MS;
  const gateways = new Gateways({ ...connection, allAskedWithinMs }, mint, urls, crew);
  const hasty = { ...context, gateways };
  const reading = Promise.all([readNotices(hasty), alsoAsk?.(hasty)]);
  const settling = succeeds(reading.then(() => checkOwnership(context)));
  const following = succeeds(follow(context));
  const over = new AbortController();
  const late = sleep(NOTICES_WAIT_MS, over.signal);
  const hopeless = late.then(async () => {
    await untilCutOff(connection, urls, over.signal);
    return false;
  });
  const isAnswered = await Promise.race([succeeds(reading), hopeless]);
  if (isAnswered) await Promise.race([following, late]);
  over.abort();
  return isAnswered && settling;
}

/** The wallet is overtaken if another device has filed one with this wallet's MAC. */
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

/** Unless the wallet is the sole owner of its notes, it asks about them, and drops the spent ones. */
export async function checkOwnership(context: Context): Promise<void> {
  const { store, gateways } = context;
  for (;;) {
    const before = await store.look((it) => (it.ownership.state === "sole" ? it : gather(it)));
    const { state, id, serials = [] } = before.ownership;
    if (state === "sole") return;
    const isOvertaken = state === "unverified" && (await gateways.spent(serials)).size > 0;
    if (state === "contested") await dropSpent(context, before.notes);
    if (state === "overtaken") await dropRestored(context, before);
    await store.update((purse) => {
      if (isOvertaken) noticeRestore(purse);
      else if (purse.ownership.id === id) meet(purse, "checked");
    });
  }
}

/** Drops the spent notes, and ends the payments whose tokens are spent. The restore has shown the mint all of them. */
async function dropRestored(context: Context, before: Purse): Promise<void> {
  const { store, gateways } = context;
  const payments: Operation[] = [];
  for await (const it of store.scan(before.notices.operationsOvertaken))
    if (it.kind === "send" && it.status === "unclaimed") payments.push(it);
  const serials = [before, ...payments].flatMap(({ notes }) => notes.map(({ serial }) => serial));
  const spent = await gateways.spentAfterNotices(serials, before.notices.read);
  const collected =
    (await collectedBefore(context, before, payments, spent).catch(ignoreSilence)) ?? [];
  await store.update((purse) => {
    dropAll(purse, spent, true);
    for (const it of payments)
      noteSpent(
        operationAt(purse, it.number),
        spent,
        collected.includes(it) ? "done" : "overtaken",
      );
  });
}

/** Those of the payments whose tokens are spent, and surely not by the restore. */
async function collectedBefore(
  context: Context,
  { notes, ownership: { id, notice } }: Purse,
  payments: Operation[],
  spent: Set<Hex>,
): Promise<Operation[]> {
  const isSpent = ({ serial }: { serial: Hex }) => spent.has(serial);
  const ended = payments.filter((it) => it.notes.every(isSpent));
  if (!notice || ended.length === 0) return [];
  const tokens = ended.map((it) => it.notes);
  const inputs = await inputsOfRestore(context, notice, notes.filter(isSpent), tokens);
  const others = ended.filter((it) => inputs && !it.notes.some(({ serial }) => inputs.has(serial)));
  if (others.length === 0) return [];
  // A further restore may have spent them since the notices were read.
  await readNotices(context);
  return (await context.store.read()).ownership.id === id ? others : [];
}

/** Another device may have used the tag of a request in flight, so only its answer tells whose notice that is. */
function sortOutNotices(secrets: Secrets, purse: Purse): void {
  const { notices, operations } = purse;
  const inFlight = operations.flatMap(({ draft }) =>
    draft?.inputs.kind === "restoring" ? secrets.noticeId(draft.counter!) : [],
  );
  const strange = notices.undecided.filter((id) => !notices.own.includes(id));
  notices.undecided = strange.filter((id) => inFlight.includes(id));
  const news = strange.filter((id) => !inFlight.includes(id));
  notices.own.push(...news);
  if (news.length > 0) noticeRestore(purse, news);
}

function noticeRestore(purse: Purse, ids: Hex[] = []): void {
  purse.notices.operationsOvertaken = nextNumber(purse);
  purse.notices.timesOvertaken = (purse.notices.timesOvertaken ?? 0) + 1;
  if (purse.isUpgraded) purse.mayLackLocks = true;
  const { state } = purse.ownership;
  if (state === "sole" && holdsNothing(purse)) return;
  meet(purse, "notice_read");
  if (state !== "overtaken" && ids.length === 1) purse.ownership.notice = ids[0];
}

function succeeds(work: Promise<unknown>): Promise<boolean> {
  return work.then(
    () => true,
    () => false,
  );
}
