// Taking a verified token into the purse.

import { Code, Problem } from "../../errors.ts";
import type { Federation } from "../../protocol/federation.ts";
import { worth } from "../../protocol/notes.ts";
import { tokenId } from "../../protocol/payments.ts";
import { moveTo, type Operation, type OperationOf } from "../operation.ts";
import { fewest } from "../plan/change.ts";
import { coins } from "../plan/choose.ts";
import { keptRequests, NAME, operationAt, operationsNamed, unseen } from "../store/past.ts";
import { admit, at, begin, type Held, type Purse } from "../store/purse.ts";
import { quoteReissue, quoteToken } from "./quotes.ts";
import { refuseRepeat } from "./repeats.ts";
import type { Opened } from "./tokens.ts";

/** A token, and what the wallet knows of the request that it is for. */
export interface Incoming extends Opened, Pick<OperationOf<"receive">, "asked" | "shown"> {
  /** The wallet waits for the request that it is locked to. */
  isFinal?: boolean;
  /** No restore has come since this device made the request that it names. */
  isExpected?: boolean;
}

export function beginReceiving(purse: Purse, token: Incoming, mint: Federation): Operation {
  const { notes, salt, requestTag, asked, shown, isFinal, isExpected } = token;
  refuseRepeat(purse, notes);
  const isOurs = isFinal || isExpected || salt === purse.salt;
  if (salt && (!isOurs || isRestored(purse, notes))) {
    const message =
      "This token is for another address of your 12 words, or for a request from before a restore. Another device may have taken it, so it must be recovered.";
    throw new Problem(Code.lockedToEarlierAddress, message);
  }
  const own = ownPayment(purse, notes);
  if (!own) admitToken(purse, notes, mint);
  const kind = salt ? "receiveLocked" : "receive";
  const fields = { ...reissuing(purse, token, mint), asked, isFinal, ...(shown && { shown }) };
  const receiving = begin(purse, { kind, ...fields });
  if (salt && isOwnLock(purse, notes)) Object.assign(receiving, { isOwnLock: true });
  // A token that the wallet takes back from itself claims nothing, unless it has been delivered.
  if (requestTag && (!own || asked?.deliverTo))
    receiving.claim = { ...requestTag, mayTakeLock: !!isExpected };
  if (own) {
    Object.assign(beginReturning(purse, own, mint), { notes: [], receivedIn: receiving.number });
    Object.assign(receiving, { returns: own.number });
    if (own.keyedToken) receiving.keyedToken = own.keyedToken;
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
  if (!ownPayment(purse, notes) && !isRestored(purse, notes)) refuseUnlessNew(purse, notes, mint);
}

export function beginRecovering(
  purse: Purse,
  { notes, salt }: Opened,
  mint: Federation,
): Operation {
  refuseRepeat(purse, notes);
  const asked = salt === undefined ? undefined : keptRequests(purse, [salt])[0]?.terms;
  const subject = { kind: "restore", lockedTo: salt, ...(asked && { asked }) } as const;
  if (isRestored(purse, notes)) {
    const [amount, id] = [worth(notes), tokenId(notes)];
    return begin(purse, { ...subject, status: "done", amount, known: amount, tokenId: id });
  }
  admitToken(purse, notes, mint);
  return begin(purse, { ...subject, ...reissuing(purse, { notes }, mint) });
}

/** Whether a restore has found this token in a slot. To recover it then only files it as received. */
function isRestored(purse: Purse, notes: Held[]): boolean {
  return unseen(purse, [tokenId(notes)]).size === 0;
}

export function canTakeBack(operation: Operation): boolean {
  return operation.kind === "send" && operation.status === "unclaimed";
}

export function beginReturning(purse: Purse, operation: Operation, mint: Federation): Operation {
  if (!canTakeBack(operation))
    throw new Problem(Code.notUnclaimed, "That payment cannot be taken back.");
  const { token, notes, isUndelivered, refusal, cheque } = operation;
  // If a cheque turns out to be cashed, its shop may need it to sweep, whatever it has said.
  const isOpen = isUndelivered && (!refusal || !!cheque);
  const unanswered = isOpen ? { token: token!, tokenId: tokenId(notes) } : undefined;
  moveTo(operation, { ...at("returning"), unanswered });
  // After a shop's refusal the member has agreed to no more than the payment's fee, which buys the fewest notes.
  const fee = refusal
    ? worth(notes) - worth(coins(fewest(worth(notes), mint.noteFee)))
    : quoteReissue(notes, purse, mint.noteFee).fee;
  operation.feeQuoted = fee + operation.fee;
  return operation;
}

function ownPayment(purse: Purse, notes: Held[]): Operation | undefined {
  const serials = serialsOf(notes);
  const [own] = operationsNamed(purse, [NAME.sent(serials[0]!)]);
  return own && canTakeBack(own) && own.serials?.join() === serials.join() ? own : undefined;
}

function isOwnLock(purse: Purse, notes: Held[]): boolean {
  return operationsNamed(purse, [NAME.sent(notes.at(-1)!.serial)])[0]?.kind === "lock";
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

function reissuing(purse: Purse, token: Opened, mint: Federation) {
  const [{ notes }, { amount, fee }] = [token, quoteToken(token, purse, mint)];
  return { ...at("reissuing"), amount, feeQuoted: fee, notes, tokenId: tokenId(notes) };
}
