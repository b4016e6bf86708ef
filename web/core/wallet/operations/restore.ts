// Finding a wallet's money from its 12 words. The steps are those of "Restoring" in `docs/wallet.md`.

import type { Transfer } from "../../net/reserve.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { worth } from "../../protocol/notes.ts";
import { tokenId } from "../../protocol/payments.ts";
import { inputsDigest } from "../../protocol/request.ts";
import { publicKey } from "../../protocol/signing.ts";
import { accountsOf, rememberAccounts } from "./accounts.ts";
import type { Context } from "../context.ts";
import { drawSeries, seriesOf } from "./counters.ts";
import { isInFlight } from "./draft.ts";
import { follow } from "./amendments.ts";
import { dropFindings, paced, searching } from "./findings.ts";
import { findGivenUp } from "./given-up.ts";
import { bodyIn, nonceIn } from "./pointers.ts";
import { beginSearch, bySerial, makeOffer, openRestore, spendOnFee } from "./offers.ts";
import { moveTo, type Operation, type Search } from "../operation.ts";
import { readNotices } from "../ownership/notices.ts";
import { markSeen, NAME, operationsNamed, unseen } from "../store/past.ts";
import { coins, without } from "../plan/choose.ts";
import { admit, at, begin, newSalt, writeOff, type Purse } from "../store/purse.ts";
import { feeToReissue } from "./quotes.ts";
import { collectAll, findPointed, findRecords, memosOf, recordsOutside } from "./search.ts";
import type { Filed, Found } from "./search.ts";
import { findInSlots, rootsIn } from "./slots.ts";
import type { Consequence } from "./finish.ts";
import { handOver } from "./tokens.ts";
import { forgetLostSpends } from "./void-notes.ts";

/**
 * This purse may be a backup. It has then forgotten tokens that its address accepted, and tokens that
 * it paid with, and the original may have finished what is pending here.
 */
export function beginRestore(purse: Purse, { payees, feeMax }: Search): Operation {
  purse.salt = newSalt();
  const earlier = openRestore(purse);
  for (const operation of purse.operations)
    if (operation.status === "pending" && operation !== earlier) operation.isShared = true;
  const named = earlier?.search?.payees ?? earlier?.payees ?? [];
  const search = { payees: [...named, ...payees], feeMax };
  const restore = earlier ?? begin(purse, { kind: "restore", amount: 0n, status: "done" });
  beginSearch(purse, restore, search);
  return restore;
}

/** Gives the restore the notes that it must reissue. Locked tokens come back as unclaimed payments. */
export async function findNotes(context: Context, search: Search): Promise<Consequence> {
  // Later, the notices of earlier restores would look like news.
  await readNotices(context);
  await follow(context);
  return searching(context, (it) => readPast(it, search));
}

async function readPast(context: Context, search: Search): Promise<Consequence> {
  const { store, gateways, mint, secrets } = context;
  const [filed, spent, memos] = [[] as Filed[], new Set<Hex>(), new Map<Hex, Hex>()];
  // A lost device's request may be ordered between the two reads. Its inputs then show as spent, and
  // only a second look finds its record, by guardians that have come as far.
  for (let look = 0; look < 2; look++) {
    const since = await gateways.spentBy(spent);
    const inSeries = await findRecords(context, filed, since);
    for (const [tag, memo] of await memosOf(context, inSeries)) memos.set(tag, memo);
    const more = [...inSeries, ...(await findPointed(context, memos, filed, since))];
    for (const it of await gateways.spent(more.flatMap(({ serials }) => serials))) spent.add(it);
    for (const record of more) filed.push(record);
  }
  const unspent = filed.flatMap(({ serials }) => serials).filter((it) => !spent.has(it));
  await forgetLostSpends(context, unspent);
  const missing = await store.look((purse) => unseen(purse, unspent));
  const isMissing = (serial: Hex) => missing.has(serial);
  const named = [...search.payees];
  for await (const { payee } of store.scan()) if (payee) named.push(payee);
  const payees = [...new Map(named.map((payee) => [payee.salt + payee.key, payee])).values()];
  const wanted = filed.filter(({ serials, fixed }) => fixed?.lock || serials.some(isMissing));
  const found = await collectAll(context, wanted, memos, [undefined, ...payees], isMissing);
  const inSlots = await findInSlots(context, filed);
  const takeBackGivenUp = await findGivenUp(context, filed);

  return (purse, restore) => {
    // Even a wallet that is in use moves on: this purse may be a copy.
    const counters = filed.flatMap(({ counter }) => counter ?? []);
    Object.assign(purse, drawSeries(new Set(counters.map(seriesOf))));
    // Words that were typed in and have a past were read from a true backup.
    purse.isBackedUp ||= restore.number === 0 && filed.length > 0;
    rememberAccounts(secrets, purse, filed);
    rememberSales(context, purse, memos);
    const news = unawaited(context, purse, found);

    const gone = restore.notes.filter(({ serial }) => spent.has(serial));
    writeOff(purse, gone);
    restore.known = (restore.known ?? 0n) - worth(gone);
    restore.notes = without(restore.notes, gone);
    takeBackGivenUp(purse, restore);
    const own = news.flatMap((it) =>
      it.kind === "own" && !it.record.fixed?.isKeyed ? it.notes : [],
    );
    const locks = inSlots.filter((notes) => admit(purse, notes).length > 0);
    const fresh = [...admit(purse, own), ...locks.flat()];
    const all = bySerial([...restore.notes, ...fresh]);
    restore.amount = worth(all);
    const untraced = news.filter(({ kind }) => kind === "untraced");
    restore.untraced = worth(untraced.flatMap(({ record }) => coins(record.denominations)));
    const fee = feeToReissue(all, purse.notes, mint.noteFee);
    purse.restoreFeeLeft = search.feeMax;
    if (all.length === 0) moveTo(restore, { status: "done" });
    else if (restore.amount >= (search.amountMin ?? 0n) && spendOnFee(purse, fee)) {
      restore.notes = all;
      moveTo(restore, at("reissuing"));
    } else makeOffer(purse, restore, fresh, search);
    // An offer takes nothing from the other device, which may go on paying.
    if (restore.status !== "offered") {
      markSeen(
        purse,
        locks.map((notes) => tokenId(notes)),
      );
      dropFindings(purse);
      delete purse.isUpgraded;
      delete purse.mayLackLocks;
    }

    listLocks(context, purse, found);
    listKeyedTokens(context, purse, found);
    delete purse.mustListLocks;
    const claimed = filed.map((record) => record.inputsDigest);
    begin(purse, { kind: "findDeposits", ...at("searching"), amount: 0n, claimed });
  };
}

/** Keeps the memos' nonces, by which release 1de76c81 marked the tokens that a shop took. */
export function rememberSales({ secrets }: Context, purse: Purse, memos: Map<Hex, Hex>): void {
  for (const memo of memos.values()) if (!bodyIn(secrets, memo)) markSeen(purse, [nonceIn(memo)]);
}

/** An operation that waits for its answer will count the others itself. */
function unawaited(context: Context, purse: Purse, found: Found[]): Found[] {
  const drafted = purse.operations.filter(({ draft }) => draft);
  return found.filter(({ record }) => !drafted.some((it) => isInFlight(context, it, record)));
}

/** Their payees may have been given them, and a repeat of a key must still find its token good. */
function listKeyedTokens({ mint }: Context, purse: Purse, found: Found[]): void {
  for (const it of found) {
    if (it.kind !== "own" || !it.record.fixed?.isKeyed) continue;
    // In the order of the first device's token, so that this one knows that as its own.
    const notes = bySerial(admit(purse, it.notes));
    if (notes.length === 0) continue;
    const [amount, keyedToken] = [worth(notes), it.record.id];
    begin(purse, {
      kind: "send",
      amount,
      known: amount,
      notes,
      keyedToken,
      ...handOver(mint, notes),
    });
  }
}

/** Adds the locks that the history lacks. One that is claimed may have paid a request, so it is listed too. */
export function listLocks(context: Context, purse: Purse, found: Found[]): void {
  const locks = unawaited(context, purse, found).filter((it) => it.kind === "locked");
  const amounts = locks.map(({ record }) => worth(coins(record.denominations)));
  // A request's tag has one payment for an address, and the history may know it as a cheque.
  const names = locks.map(({ notes, payee, record }, i) =>
    notes && (!record.fixed || record.fixed.isKeyed)
      ? NAME.sent(notes.at(-1)!.serial)
      : NAME.locked(payee, amounts[i]!),
  );
  const listed = operationsNamed(purse, names);
  for (const [i, { notes, payee, lacksMemo, record }] of locks.entries()) {
    if (listed[i]) continue;
    const state = notes ? handOver(context.mint, notes, payee) : ({ status: "done" } as const);
    const fee = context.mint.keysets.feeOf(record.keyset) * BigInt(record.denominations.length);
    begin(purse, {
      kind: "lock",
      amount: amounts[i]!,
      fee,
      known: amounts[i]! + fee,
      payee,
      lacksMemo,
      ...state,
    });
  }
}

/**
 * Lists the locks that an earlier release's restore may have left out. No request's tag shows them.
 * It shows the member's past, so only the payment of a request may call it.
 */
export async function listEarlierLocks(usual: Context): Promise<void> {
  const context = paced(usual);
  const { store, secrets } = context;
  const { mustListLocks, nextCounter } = await store.read();
  if (!mustListLocks) return;
  const filed = await recordsOutside(context, seriesOf(nextCounter));
  const memos = await memosOf(context, filed);
  const named = filed.flatMap((record) => {
    const payee = bodyIn(secrets, memos.get(record.tag));
    return payee ? { record, name: NAME.locked(payee, worth(coins(record.denominations))) } : [];
  });
  const names = named.map(({ name }) => name);
  const listed = await store.look((purse) => operationsNamed(purse, names));
  const unlisted = named.filter((_, i) => !listed[i]).map(({ record }) => record);
  const found = await collectAll(context, unlisted, memos, [], () => false);
  await store.update((purse) => {
    listLocks(context, purse, found);
    delete purse.mustListLocks;
  });
}

/** Leaves the deposits that were never claimed as pending operations. Only this needs the reserve. */
export async function findDeposits(usual: Context, claimed: Hex[]): Promise<Consequence> {
  const context = paced(usual);
  const { store, secrets, reserve } = context;
  const before = await store.read();
  const transfers = await reserve.transfersFrom(accountsOf(secrets, before));
  const strange = await store.look((purse) => unlisted(purse, transfers));
  let deposits = unclaimedDeposits(context, strange, claimed);
  if (deposits.length > 0) {
    // Records that were read before the transfers may lack a claim. Our own series has none of these.
    const since = await findRecords(context, [], 0n, seriesOf(before.nextCounter));
    deposits = unclaimedDeposits(context, deposits, await settledClaims(context, deposits, since));
  }
  return (purse, operation) => {
    for (const transfer of unlisted(purse, deposits)) {
      // A deposit has no salt, so another device may make the very same request for it.
      const deposit = { amount: transfer.amount, transfer, isShared: true };
      begin(purse, { kind: "deposit", ...at("transferring"), ...deposit });
    }
    moveTo(operation, { status: "done" });
  };
}

/** Remembers the payout accounts of all devices with these words. Returns how many are new. */
export async function findAccounts(usual: Context): Promise<number> {
  const context = paced(usual);
  const inSeries = await findRecords(context, [], 0n);
  const pointed = await findPointed(context, await memosOf(context, inSeries), [], 0n);
  const filed = [...inSeries, ...pointed];
  return context.store.update((purse) => {
    const before = purse.accounts.length;
    rememberAccounts(context.secrets, purse, filed);
    return purse.accounts.length - before;
  });
}

/** Whether the words have a record in the ledger, or money or a transfer in their standing account. */
export async function hasPast(context: Context): Promise<boolean> {
  const standing = [publicKey(context.secrets.account())];
  return (
    (await findRecords(paced(context), [], 0n)).length > 0 ||
    (await rootsIn(context, 0)).length > 0 ||
    (await context.reserve.balances(standing))[0]! > 0n ||
    (await context.reserve.transfersFrom(standing)).length > 0
  );
}

/**
 * The claims of these deposits that have no note left which the wallet lacks. Any other came after the
 * search. Its deposit is taken up all the same, so that the member hears of it.
 */
async function settledClaims(context: Context, deposits: Transfer[], filed: Filed[]) {
  const digests = new Set(deposits.map((transfer) => claimDigest(context, transfer)));
  const claims = filed.filter((record) => digests.has(record.inputsDigest));
  const all = claims.flatMap(({ serials }) => serials);
  const missing = await context.store.look((purse) => unseen(purse, all));
  const unknown = ({ serials }: Filed) => serials.filter((serial) => missing.has(serial));
  const spent = await context.gateways.spent(claims.flatMap(unknown));
  return claims
    .filter((claim) => unknown(claim).every((serial) => spent.has(serial)))
    .map((claim) => claim.inputsDigest);
}

function unclaimedDeposits(context: Context, transfers: Transfer[], digests: Hex[]): Transfer[] {
  const { secrets, mint } = context;
  const [claimed, fee] = [new Set(digests), mint.keysets.feeOf(mint.keysets.cheapest)];
  return transfers.filter((transfer) => {
    if (transfer.to !== mint.id || !transfer.claim || transfer.amount <= 2n * fee) return false;
    const digest = claimDigest(context, transfer);
    return !claimed.has(digest) && transfer.claim === publicKey(secrets.claim(transfer.nonce));
  });
}

function claimDigest({ reserve }: Context, transfer: Transfer): Hex {
  const value = { fact: reserve.depositOf(transfer), attestations: [] };
  return inputsDigest({ kind: "deposit", value });
}

/** Those that no operation has made. */
function unlisted(purse: Purse, transfers: Transfer[]): Transfer[] {
  const listed = operationsNamed(
    purse,
    transfers.map(({ nonce }) => NAME.transfer(nonce)),
  );
  return transfers.filter((_, i) => !listed[i]);
}
