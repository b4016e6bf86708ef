// Taking a verified token into the purse.

import { Code, Problem } from "../errors.ts";
import type { Hex } from "../protocol/borsh.ts";
import type { Federation } from "../protocol/federation.ts";
import { worth } from "../protocol/notes.ts";
import { tokenId, type Terms } from "../protocol/payments.ts";
import { moveTo, type Operation } from "./operation.ts";
import { NAME, operationAt, operationsNamed, unseen } from "./past.ts";
import { admit, at, begin, type Held, type Purse } from "./purse.ts";
import { quoteReissue, quoteToken } from "./quotes.ts";
import { refuseRepeat } from "./repeats.ts";

/** A locked token has the salt of the address that it is for. It `isFinal` if the wallet waits for that. */
export function beginReceiving(
  purse: Purse,
  { notes, salt, asked, isFinal }: { notes: Held[]; salt?: Hex; asked?: Terms; isFinal?: boolean },
  mint: Federation,
): Operation {
  refuseRepeat(purse, notes);
  if (salt && !isFinal && salt !== purse.salt) {
    const message =
      "This token is for another address of your 12 words, or for a request that this wallet no longer waits for. Another device may have taken it, so it must be recovered.";
    throw new Problem(Code.lockedToEarlierAddress, message);
  }
  const own = ownPayment(purse, notes);
  if (!own) admitToken(purse, notes, mint);
  const kind = salt ? "receiveLocked" : "receive";
  const receiving = begin(purse, {
    kind,
    ...reissuing(purse, notes, mint, !!salt),
    asked,
    isFinal,
  });
  if (own) {
    Object.assign(beginReturning(purse, own, mint), { notes: [], receivedIn: receiving.number });
    Object.assign(receiving, { returns: own.number });
  }
  return receiving;
}

/** Only the mint's answer to the wallet that receives its own token tells whether someone else had it first. */
export function endReturned(purse: Purse, receiving: Operation): void {
  const { returns, status, amount, lost, asked } = receiving;
  if (returns === undefined || status === "pending") return;
  const payment = operationAt(purse, returns);
  payment.lost = lost;
  // A token that pays this wallet's own request has been its payee's money.
  const isAllBack = status === "done" && lost === 0n && !asked;
  if (lost === amount) moveTo(payment, { status: "done", unanswered: payment.unanswered });
  else moveTo(payment, { status: "returned", isAllBack });
}

/** Throws what receiving or recovering the token would, for all that the purse knows of its notes. */
export function refuseKnown(purse: Purse, notes: Held[], mint: Federation): void {
  refuseRepeat(purse, notes);
  if (!ownPayment(purse, notes)) refuseUnlessNew(purse, notes, mint);
}

export function beginRecovering(
  purse: Purse,
  { notes, salt }: { notes: Held[]; salt?: Hex },
  mint: Federation,
): Operation {
  refuseRepeat(purse, notes);
  admitToken(purse, notes, mint);
  return begin(purse, { kind: "restore", ...reissuing(purse, notes, mint), lockedTo: salt });
}

export function canTakeBack(operation: Operation): boolean {
  return operation.kind === "send" && operation.status === "unclaimed";
}

export function beginReturning(purse: Purse, operation: Operation, mint: Federation): Operation {
  if (!canTakeBack(operation))
    throw new Problem(Code.notUnclaimed, "That payment cannot be taken back.");
  const { token, notes, isUndelivered, refusal } = operation;
  const isOpen = isUndelivered && !refusal;
  const unanswered = isOpen ? { token: token!, tokenId: tokenId(notes) } : undefined;
  moveTo(operation, { ...at("returning"), unanswered });
  operation.feeQuoted = quoteReissue(notes, purse, mint.noteFee).fee;
  return operation;
}

function ownPayment(purse: Purse, notes: Held[]): Operation | undefined {
  const serials = serialsOf(notes);
  const [own] = operationsNamed(purse, [NAME.sent(serials[0]!)]);
  return own && canTakeBack(own) && own.serials?.join() === serials.join() ? own : undefined;
}

function admitToken(purse: Purse, notes: Held[], mint: Federation): void {
  refuseUnlessNew(purse, notes, mint);
  admit(purse, notes);
}

function refuseUnlessNew(purse: Purse, notes: Held[], mint: Federation): void {
  if (worth(notes) <= mint.noteFee)
    throw new Problem(Code.badAmount, "The mint's fee would take all of this token.");
  if (unseen(purse, serialsOf(notes)).size < notes.length)
    throw new Problem(
      Code.seenBefore,
      "This wallet has had this token before. It is no new payment.",
    );
}

const serialsOf = (notes: Held[]) => notes.map(({ serial }) => serial);

function reissuing(purse: Purse, notes: Held[], mint: Federation, isPadded = false) {
  const { amount, fee } = quoteToken(notes, isPadded, purse, mint);
  return { ...at("reissuing"), amount, feeQuoted: fee, notes, tokenId: tokenId(notes) };
}
