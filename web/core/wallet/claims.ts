// Taking an open token under the tag of the request that it answers, so that nobody pays that again.
// See "A request is paid once" in `docs/payments.md`.
//
// A restore finds that tag only by a pointer in the wallet's own series, so the pointer comes first. A request
// must hand something in, and so one of the two renews the wallet's smallest note:
//
//   new --(own note, in the series)--> pointed --(token, under the tag)--> done
//   new or noteless --(token, in the series)--> stamped --(own note, under the tag)--> done
//
// At a shop that series is the one for landings, which every copy of the purse can read.

import { Code } from "../errors.ts";
import type { Hex } from "../protocol/borsh.ts";
import type { Payee } from "../protocol/locks.ts";
import { worth } from "../protocol/notes.ts";
import type { Record } from "../protocol/statements.ts";
import { ascending, costToRenew, noteToClaimWith } from "./change.ts";
import type { Context } from "./context.ts";
import { nextDraft, renewal, type Draft } from "./drafts.ts";
import { conclude, fail, someSpent } from "./endings.ts";
import { bodyUnder, isOwnClaim, lockUnder, recordAfter } from "./fixed-records.ts";
import { landingFor } from "./landing.ts";
import { release } from "./offers.ts";
import { isAllOrNothing, moveTo, type Operation } from "./operation.ts";
import { isOverdrawn } from "./overdrafts.ts";
import { mayPay, meet } from "./ownership.ts";
import { without } from "./plan.ts";
import { admit, withdraw, writeOff, type Held, type Purse } from "./purse.ts";
import { quoteToken } from "./quotes.ts";
import type { Consequence } from "./steps.ts";
import { spendable } from "./tokens.ts";

/** The tag that a token's request fixes. */
export interface RequestTag {
  tag: Hex;
  secret: Hex;
  /** In person: what a lock under the tag would follow from. */
  lock?: { payee: Payee; root: Hex };
}

export interface Claim extends RequestTag {
  stage: "new" | "pointed" | "noteless" | "stamped";
  /** At a shop with no note: the counter at which the token is to land. */
  landing?: number;
  /** What the quote has allowed for renewing a note. */
  feeMax: bigint;
  /** No other device can have accepted a token that is locked to the request. */
  mayTakeLock: boolean;
}

/** Writes down the next request of an operation that has a claim. */
export async function prepareClaim(context: Context, operation: Operation): Promise<Consequence> {
  const { gateways } = context;
  const { tag, stage } = operation.claim!;
  if (stage === "stamped") return (purse, it) => renews(context, purse, it) || endClaim(purse, it);
  // A pointer has a fee, which no payer may cause with a token that is spent.
  const [[found], spent] = await Promise.all([
    gateways.records([tag]),
    gateways.spent(operation.notes.map(({ serial }) => serial)),
  ]);
  const record = found ?? (await recordAfter(context, tag, spent));
  if (record) return meetRecord(context, operation, record);
  const mustLand = stage === "noteless" && isAllOrNothing(operation) && spent.size === 0;
  const { stamp, counter } = mustLand ? await landingFor(context, tag) : {};
  if (stamp)
    return stamp === context.secrets.stamp(tag, operation.tokenId!) ? takenByCopy : leaveToken;
  return (purse, it) => {
    if (spent.size > 0) {
      delete it.claim;
      someSpent(context, spent)(purse, it);
    } else if (stage === "new") {
      if (renews(context, purse, it)) return;
      if (isAllOrNothing(it)) it.claim!.stage = "noteless";
      else it.draft = nextDraft(context, purse, it);
    } else {
      if (mustLand) it.claim!.landing = counter;
      it.draft = nextDraft(context, purse, it);
    }
  };
}

/** Whether the request in flight hands in the wallet's own note, and not the token. */
export function isRenewing({ claim, padding }: Operation): boolean {
  return !!claim && !!padding;
}

/** Records that the claim's request is accepted. Returns those of its new notes that the claim has no use for. */
export function advanceClaim(
  { mint }: Context,
  operation: Operation,
  { fixed }: Draft,
  notes: Held[],
): Held[] {
  const wasRenewing = isRenewing(operation);
  delete operation.padding;
  if (fixed || (!wasRenewing && notes.length === 0)) delete operation.claim;
  else if (wasRenewing) operation.claim!.stage = "pointed";
  else {
    // Unlike the wallet's other notes, this one cannot have been spent by another device.
    operation.padding = [noteToClaimWith(notes, mint.noteFee)!];
    operation.claim!.stage = "stamped";
  }
  return without(notes, operation.padding ?? []);
}

/** The token is not to suffer from what befalls the wallet's own note, so the claim does without that. */
export function renewalRefused(context: Context, conflict: number): Consequence {
  return (purse, operation) => {
    if (conflict === Code.spent) {
      writeOff(purse, operation.padding!);
      meet(purse, "refused");
    } else release(context.mint, purse, operation, operation.padding!);
    delete operation.padding;
    delete operation.draft;
    if (operation.claim!.stage === "stamped") endClaim(purse, operation);
    else operation.claim!.stage = "noteless";
  };
}

/** Those that a claim may renew, the smallest first. */
export function soundNotes(purse: Purse): Held[] {
  if (purse.isKeysetClosed || !mayPay(purse)) return [];
  const isSound = (it: Held) => !it.isExposed && !it.isShared && !isOverdrawn(purse, it);
  return ascending(purse.notes).filter(isSound);
}

function renews(context: Context, purse: Purse, operation: Operation): boolean {
  const isPointer = operation.claim!.stage === "new";
  const sound = soundNotes(purse);
  const note =
    operation.padding?.[0] ?? (isPointer ? sound[0] : noteToClaimWith(sound, context.mint.noteFee));
  const isDear = note && costToRenew(note, context.mint.noteFee) > operation.claim!.feeMax;
  // A pointer can be left to the token's own request, but nothing can stand in for the last.
  if (!note || (isDear && isPointer)) return false;
  operation.padding = withdraw(purse, [note]);
  operation.draft = renewal(context, purse, operation);
  return true;
}

function endClaim(purse: Purse, operation: Operation): void {
  delete operation.claim;
  conclude(purse, operation);
}

/** The request's tag is taken. */
async function meetRecord(
  context: Context,
  operation: Operation,
  record: Record,
): Promise<Consequence> {
  const [{ secrets, mint }, { tag, lock, mayTakeLock }] = [context, operation.claim!];
  const isOwn = isAllOrNothing(operation) || (await isOwnClaim(context, tag, record));
  const body = isOwn ? await bodyUnder(context, tag, record) : undefined;
  if (body?.salt === secrets.stamp(tag, operation.tokenId!)) return takenByCopy;
  if (body || isAllOrNothing(operation)) return leaveToken;
  const found = await lockUnder(context, lock!, tag, record);
  // Any payer can file something that pays nobody.
  if (!found || found.amount < operation.amount) return (_, it) => delete it.claim;
  if (!found.notes || !mayTakeLock) return leaveToken;
  const locked = spendable(secrets, lock!.payee, found.notes);
  return (purse, it) => {
    if (admit(purse, locked).length < locked.length) return leaveToken(purse, it);
    const { amount, fee } = quoteToken({ notes: locked, salt: lock!.payee.salt }, purse, mint);
    const feeQuoted = fee < it.feeQuoted! ? fee : it.feeQuoted;
    Object.assign(it, { kind: "receiveLocked", notes: locked, amount, feeQuoted });
    delete it.claim;
  };
}

const takenByCopy: Consequence = (_, operation) => {
  operation.lost = worth(operation.notes.splice(0));
  const message =
    "This payment has arrived on another device with your 12 words, or on a copy of this one. Do not ask to be paid again.";
  moveTo(operation, { status: "unknown", problem: { code: Code.spent, message } });
};

const leaveToken: Consequence = (purse, operation) => {
  operation.known = worth(operation.notes.splice(0));
  const message =
    "This request was paid already, so the wallet has left this second payment to its payer.";
  fail(purse, operation, Code.alreadyPaid, message);
};
