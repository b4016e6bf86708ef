// How an operation ends once the mint has answered.

import { Code } from "../errors.ts";
import { mayBeDoneElsewhere, moveTo, paidOut, type Operation } from "./operation.ts";
import { at, figure, type Purse } from "./purse.ts";

/** Moves an operation on if it has nothing left to hand in. */
export function conclude(purse: Purse, operation: Operation): void {
  if (operation.notes.length > 0) return;
  const gotAny = operation.receipts.length > 0;
  const { unanswered } = operation;
  if (operation.kind === "send")
    moveTo(operation, gotAny ? { status: "takenBack" } : { status: "done", unanswered });
  else if (operation.kind === "redeem") moveTo(operation, at("delivering"));
  else if (gotAny || operation.followsLoss) moveTo(operation, { status: "done" });
  else if (mayBeDoneElsewhere(operation))
    moveTo(operation, { status: "unknown", problem: { code: Code.spent, message: NOT_KNOWN } });
  else fail(purse, operation, Code.spent, "This money was already spent, so you got nothing.");
}

export function fail(purse: Purse, operation: Operation, code: number, message: string): void {
  const paid = paidOut(operation);
  const partly = {
    code: Code.partlyPaid,
    message: `Only ${figure(purse, paid)} of it is paid. ${message}`,
  };
  moveTo(operation, { status: "failed", problem: paid > 0n ? partly : { code, message } });
}

const NOT_KNOWN =
  "This device got nothing, because the token was already spent. Another device with your 12 words, or a copy of this one, may have received it. Look there before you ask to be paid again.";
