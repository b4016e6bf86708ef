// Notes that a copy of the purse may know are reissued, but for no higher fee than the member has allowed.

import type { Federation } from "../../protocol/federation.ts";
import { worth } from "../../protocol/notes.ts";
import type { Coin } from "../plan/change.ts";
import { moveTo, type Operation, type OperationOf, type Search } from "../operation.ts";
import { meet } from "../ownership/state.ts";
import { markSeen } from "../store/past.ts";
import { gather } from "../store/pile.ts";
import { at, balanceOf, begin, type Held, type Purse } from "../store/purse.ts";
import { feeToReissue } from "./quotes.ts";

/** Adds an operation's notes to the balance. If a copy may know them, they are reissued first. */
export function release(
  mint: Federation,
  purse: Purse,
  { isShared, number }: Operation,
  notes: Held[],
): void {
  if (notes.length === 0) return;
  if (!isShared) {
    purse.notes.push(...notes);
    // While the answer was late, the restore may have taken these too.
    if (number < purse.notices.operationsOvertaken) meet(purse, "notice_read");
    return;
  }
  const [amount, open] = [worth(notes), openRestore(purse)];
  const fee = feeToReissue(notes, purse.notes, mint.noteFee);
  if (open?.search && purse.restoreFeeLeft !== undefined && fee > 0n) takeIn(open, notes);
  else if (spendOnFee(purse, fee)) {
    const sequel = { amount, known: amount, notes, sequelOf: number };
    begin(purse, { kind: "restore", ...at("reissuing"), ...sequel });
  } else {
    purse.notes.push(...notes);
    if (!open) begin(purse, { kind: "restore", amount, status: "offered", payees: [], found: [] });
  }
}

/** Whether the member has allowed a restore this much more. */
export function spendOnFee(purse: Purse, fee: bigint): boolean {
  if (purse.restoreFeeLeft === undefined || fee === 0n) return true;
  if (fee > purse.restoreFeeLeft) return false;
  purse.restoreFeeLeft -= fee;
  return true;
}

/** The one that is searching or offered. */
export function openRestore({ operations }: Purse): Operation | undefined {
  return operations.find(({ search, status }) => search || status === "offered");
}

/** Has the restore search, and gives it the balance. */
export function beginSearch(purse: Purse, restore: Operation, search: Search): void {
  moveTo(restore, { ...at("searching"), search });
  purse.restoreFeeLeft = search.feeMax;
  takeIn(restore, gather(purse).notes.splice(0));
}

/** Gives the wallet its own notes back. What was found stays with the device that has it. */
export function makeOffer(
  purse: Purse,
  restore: Operation,
  found: Held[],
  { payees, amountMin }: Search,
): void {
  const coins = found.map(({ serial, denomination }) => ({ serial, denomination }));
  markSeen(
    purse,
    found.map(({ serial }) => serial),
    false,
  );
  restore.known = (restore.known ?? 0n) - worth(restore.notes);
  purse.notes = [...restore.notes.splice(0), ...purse.notes];
  purse.restoreFeeLeft = 0n;
  moveTo(restore, {
    status: "offered",
    payees,
    found: coins,
    foundMs: Date.now(),
    isRevised: amountMin !== undefined,
  });
}

/** An offer holds no notes, so its sum follows the balance. It ends once nothing is left or on its way. */
export function reviseOffer(purse: Purse): void {
  const offer = openRestore(purse);
  if (offer?.status !== "offered") return;
  offer.amount = worth(offer.found) + balanceOf(purse).spendable;
  const mayBringNotes = (it: Operation) => it.status === "pending" && it.step !== "delivering";
  if (offer.amount === 0n && !purse.operations.some(mayBringNotes))
    moveTo(offer, { status: "done", hasLapsed: true });
}

/** The old device may have been in use since the offer was made, so the search is made again. */
export function takeUpOffer(purse: Purse, offer: OperationOf<"restore">, noteFee: bigint): void {
  const notes = toRestore(purse, offer);
  const limits = { feeMax: feeToReissue(notes, [], noteFee), amountMin: worth(notes) };
  beginSearch(purse, offer, { payees: offer.payees ?? [], ...limits });
}

/** What a restore would reissue, for all that the wallet knows. */
export function toRestore(purse: Purse, offer = openRestore(purse)): Coin[] {
  return bySerial([...(offer?.found ?? offer?.notes ?? []), ...gather(purse).notes]);
}

/** In the order of their requests, a restore's notes would show which request made which. */
export function bySerial<T extends { serial: string }>(notes: T[]): T[] {
  return notes.toSorted((a, b) => (a.serial < b.serial ? -1 : 1));
}

function takeIn(restore: Operation, notes: Held[]): void {
  // A search that is under way began too early for these notes.
  restore.revision++;
  restore.known = (restore.known ?? 0n) + worth(notes);
  restore.notes = [...restore.notes, ...notes];
  restore.amount = worth(restore.notes);
}
