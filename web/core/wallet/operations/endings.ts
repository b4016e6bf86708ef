// How an operation ends once the mint has answered.

import { Code } from "../../errors.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { worth } from "../../protocol/notes.ts";
import type { Context } from "../context.ts";
import { release } from "./offers.ts";
import {
  isAllOrNothing,
  mayBeDoneElsewhere,
  moveTo,
  paidOut,
  type Operation,
} from "../operation.ts";
import { meet } from "../ownership/state.ts";
import { without } from "../plan/choose.ts";
import { at, figure, writeOff, type Purse } from "../store/purse.ts";
import type { Consequence } from "./finish.ts";

/** Moves an operation on if it has nothing left to hand in. */
export function conclude(purse: Purse, operation: Operation): void {
  if (operation.notes.length > 0) return;
  const gotAny = operation.receipts.length > 0;
  const { unanswered } = operation;
  if (gotAny) voidCheque(operation);
  if (operation.kind === "send")
    moveTo(operation, gotAny ? { status: "takenBack" } : { status: "done", unanswered });
  else if (operation.kind === "redeem") moveTo(operation, at("delivering"));
  else if (gotAny || operation.followsLoss) moveTo(operation, { status: "done" });
  else if (mayBeDoneElsewhere(operation))
    moveTo(operation, { status: "unknown", problem: { code: Code.spent, message: NOT_KNOWN } });
  else fail(purse, operation, Code.spent, "This money was already spent, so you got nothing.");
}

export function fail(purse: Purse, operation: Operation, code: number, message: string): void {
  voidCheque(operation);
  const paid = paidOut(operation);
  const partly = {
    code: Code.partlyPaid,
    message: `Only ${figure(purse, paid)} of it is paid. ${message}`,
  };
  moveTo(operation, { status: "failed", problem: paid > 0n ? partly : { code, message } });
}

/** Drops the operation's notes that are spent. One that pays from the balance then fails. */
export function someSpent(context: Context, spent: Set<Hex>): Consequence {
  return (purse, operation) => {
    const gone = operation.notes.filter((it) => isAllOrNothing(operation) || spent.has(it.serial));
    operation.notes = without(operation.notes, gone);
    delete operation.draft;
    // What another device has taken of the balance is none of this operation's doing.
    if (operation.step === "spending" || operation.followsLoss)
      writeOff(purse, gone, operation.number < purse.notices.operationsOvertaken);
    else operation.lost += operation.isCut ? operation.amount : worth(gone);
    if (operation.followsLoss) operation.known = operation.amount -= worth(gone);
    if (operation.step !== "spending") return conclude(purse, operation);
    meet(purse, "refused");
    release(context.mint, purse, operation, operation.notes.splice(0));
    fail(
      purse,
      operation,
      Code.spent,
      gone.every(({ isExposed }) => isExposed)
        ? "Some of this money came in a token that never became final, and has been spent. Anyone who had that token can have done it."
        : "Another device with your 12 words has already spent some of this money. Use only that device from now on. If you no longer have it, or have put this wallet back from a backup, a restore brings back the change.",
    );
  };
}

/** A cheque that is not cashed has cost no fee. */
function voidCheque(operation: Operation): void {
  operation.fee -= operation.cheque?.fee ?? 0n;
}

const NOT_KNOWN =
  "This device got nothing, because the token was already spent. Another device with your 12 words, or a copy of this one, may have received it. Look there before you ask to be paid again.";
