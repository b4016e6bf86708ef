// Taking a verified token into the purse.

import { Code, Problem } from "../errors.ts";
import type { Hex } from "../protocol/borsh.ts";
import { worth } from "../protocol/notes.ts";
import { tokenId, type Terms } from "../protocol/payments.ts";
import { closePayment } from "./checks.ts";
import { moveTo, type Operation } from "./operation.ts";
import { NAME, operationsNamed } from "./past.ts";
import { admit, at, begin, type Held, type Purse } from "./purse.ts";
import { refuseRepeat } from "./repeats.ts";

/** A locked token has the salt of the address that it is for. It `isFinal` if the wallet waits for that. */
export function beginReceiving(
  purse: Purse,
  { notes, salt, asked, isFinal }: { notes: Held[]; salt?: Hex; asked?: Terms; isFinal?: boolean },
  noteFee: bigint,
): Operation {
  refuseRepeat(purse, notes);
  if (salt && !isFinal && salt !== purse.salt) {
    const message =
      "This token is for another address of your 12 words, or for a request that this wallet no longer waits for. Another device may have taken it, so it must be recovered.";
    throw new Problem(Code.lockedToEarlierAddress, message);
  }
  const serials = notes.map(({ serial }) => serial);
  const [own] = operationsNamed(purse, [NAME.sent(serials[0]!)]);
  if (own && canTakeBack(own) && own.serials?.join() === serials.join())
    closePayment(own, "returned");
  else admitToken(purse, notes, noteFee);
  const kind = salt ? "receiveLocked" : "receive";
  return begin(purse, { kind, ...reissuing(notes), asked, isFinal });
}

export function beginRecovering(purse: Purse, notes: Held[], noteFee: bigint): Operation {
  refuseRepeat(purse, notes);
  admitToken(purse, notes, noteFee);
  return begin(purse, { kind: "restore", ...reissuing(notes) });
}

export function canTakeBack(operation: Operation): boolean {
  return operation.kind === "send" && operation.status === "unclaimed";
}

export function beginReturning(operation: Operation): Operation {
  if (!canTakeBack(operation))
    throw new Problem(Code.notUnclaimed, "That payment cannot be taken back.");
  moveTo(operation, at("returning"));
  return operation;
}

function admitToken(purse: Purse, notes: Held[], noteFee: bigint): void {
  if (worth(notes) <= noteFee)
    throw new Problem(Code.badAmount, "The mint's fee would take all of this token.");
  if (admit(purse, notes).length < notes.length)
    throw new Problem(
      Code.seenBefore,
      "This wallet has had this token before. It is no new payment.",
    );
}

function reissuing(notes: Held[]) {
  return { ...at("reissuing"), amount: worth(notes), notes, tokenId: tokenId(notes) };
}
