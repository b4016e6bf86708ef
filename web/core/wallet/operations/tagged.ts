// Taking an open token under the tag of the request that it answers, so that nobody pays that again.
// See "A request is paid once" in `docs/payments.md`.
//
// The request takes a counter's tag as its second, so that a restore finds a pointer there.

import { Code } from "../../errors.ts";
import type { Hex } from "../../protocol/borsh.ts";
import type { Payee } from "../../protocol/locks.ts";
import { worth } from "../../protocol/notes.ts";
import type { Record } from "../../protocol/statements.ts";
import type { Context } from "../context.ts";
import { nextDraft } from "./draft.ts";
import { fail, someSpent } from "./endings.ts";
import { bodyUnder, isOwnClaim, lockUnder, recordAfter } from "./fixed-records.ts";
import { isAllOrNothing, moveTo, type Operation } from "../operation.ts";
import { admit } from "../store/purse.ts";
import { quoteToken } from "./quotes.ts";
import type { Consequence } from "./finish.ts";
import { spendable } from "./tokens.ts";

/** The tag that a token's request fixes. */
export interface RequestTag {
  tag: Hex;
  secret: Hex;
  /** In person: what a lock under the tag would follow from. */
  lock?: { payee: Payee; root: Hex };
}

export interface Claim extends RequestTag {
  /** No other device can have accepted a token that is locked to the request. */
  mayTakeLock: boolean;
}

/** Writes down the next request of an operation that has a claim. */
export async function prepareClaim(context: Context, operation: Operation): Promise<Consequence> {
  const { gateways } = context;
  const { tag } = operation.claim!;
  // A refused request would use up a counter, which no payer may cause with a token that is spent.
  const [[found], spent] = await Promise.all([
    gateways.records([tag]),
    gateways.spent(operation.notes.map(({ serial }) => serial)),
  ]);
  const record = found ?? (await recordAfter(context, tag, spent));
  if (record) return meetRecord(context, operation, record);
  return (purse, it) => {
    // What is left of the token still takes the tag, or the request could be paid in full once more.
    if (spent.size > 0) someSpent(context, spent)(purse, it);
    else it.draft = nextDraft(context, purse, it);
  };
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
    Object.assign(it, { kind: "receiveLocked", notes: locked, amount, lost: 0n, feeQuoted });
    delete it.claim;
  };
}

const takenByCopy: Consequence = (_, operation) => {
  operation.lost += worth(operation.notes.splice(0));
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
