// What becomes of an operation at a mint that has closed its keyset, and so issues no notes.

import { Code } from "../errors.ts";
import type { Payout } from "../protocol/statements.ts";
import { paidOut, release, type Draft, type Operation, type Purse } from "./purse.ts";

/**
 * Acts on a refusal with error 203 or 204.
 *
 * The wallet's own notes go back to its balance. What was on its way in has no other way to become
 * the member's alone, so it is asked for again as `payout`. If the mint has too little left for
 * that, the notes join the balance, from which a part can be redeemed.
 */
export function meetClosedKeyset(
  draft: Draft,
  code: number,
  payout: Payout,
  distinction: (purse: Purse, operation: Operation) => Pick<Draft, "counter" | "salt">,
) {
  return (purse: Purse, operation: Operation): void => {
    release(purse, operation, operation.padding ?? []);
    delete operation.padding;
    if (code === Code.keysetClosed && !OWN_NOTES.includes(operation.kind)) {
      operation.draft = {
        ...draft,
        ...distinction(purse, operation),
        denominations: [],
        payout,
      };
      return;
    }
    if (operation.kind === "receive" || operation.kind === "send")
      for (const note of operation.notes) note.isExposed = true;
    // A locked note's secret is the payee's key, so it must never get into a token.
    release(
      purse,
      operation,
      operation.notes.filter(({ tweak }) => !tweak),
    );
    operation.notes = operation.notes.filter(({ tweak }) => tweak);
    delete operation.draft;
    delete operation.token;
    operation.status = "failed";
    const why =
      code === Code.keysetClosed
        ? "The mint has stopped issuing notes."
        : "The mint has less money left than these notes are worth.";
    const left = operation.notes.length > 0 ? LOCKED_IS_STUCK : WHAT_IS_LEFT;
    const [message, paid] = [`${why} ${left}`, paidOut(operation)];
    operation.problem =
      paid > 0n
        ? { code: Code.partlyPaid, message: `Only ${paid} of it is paid. ${message}` }
        : { code, message };
  };
}

/** What went to the member's account at the reserve, because the mint issues no notes for it. */
export function cashedOut(operation: Operation): bigint {
  return operation.kind === "redeem" ? 0n : paidOut(operation);
}

/** Whether a request for new notes has been refused for good, as any other would be. */
export function hasMetClosedKeyset({ operations }: Purse): boolean {
  return operations.some((it) => it.problem?.code === Code.keysetClosed || cashedOut(it) > 0n);
}

const OWN_NOTES: Operation["kind"][] = ["change", "redeem", "lock"];
const WHAT_IS_LEFT =
  "You keep your notes, and from now on can redeem amounts that need no change while its money lasts. If this was the first refusal, try to redeem again.";
const LOCKED_IS_STUCK = "This wallet cannot redeem a part of a locked payment.";
