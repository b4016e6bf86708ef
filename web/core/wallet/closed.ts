// What becomes of an operation at a mint that has closed its keyset, and so issues no notes.

import { Code } from "../errors.ts";
import { worth } from "../protocol/notes.ts";
import type { Context } from "./context.ts";
import { cashingOut, type Draft } from "./drafts.ts";
import { fail } from "./endings.ts";
import { isAllOrNothing } from "./operation.ts";
import { release } from "./offers.ts";
import type { Consequence } from "./steps.ts";

/**
 * Acts on a refusal with error 203 or 204.
 *
 * The wallet's own notes go back to its balance. What was on its way in has no other way to become
 * the member's alone, so it is asked for again as a payout. If the mint has too little left for
 * that, the notes join the balance, from which a part can be redeemed.
 */
export function meetClosedKeyset(context: Context, draft: Draft, code: number): Consequence {
  return (purse, operation) => {
    purse.isKeysetClosed ||= code === Code.keysetClosed;
    release(purse, operation, operation.padding ?? []);
    delete operation.padding;
    if (code === Code.keysetClosed && operation.step !== "spending") {
      operation.draft = cashingOut(context, purse, operation, draft);
      return;
    }
    if (isAllOrNothing(operation)) {
      operation.lost = worth(operation.notes.splice(0));
      return fail(purse, operation, code, "The mint has less money left than this.");
    }
    for (const note of operation.notes) {
      if (operation.kind === "receive" || operation.kind === "send") note.isExposed = true;
      if (operation.kind === "restore") note.isShared = true;
    }
    // A locked note's secret is the payee's key, so it must never get into a token.
    release(
      purse,
      operation,
      operation.notes.filter(({ tweak }) => !tweak),
    );
    operation.notes = operation.notes.filter(({ tweak }) => tweak);
    const why =
      code === Code.keysetClosed
        ? "The mint has stopped making change."
        : "The mint has less money left than this.";
    fail(
      purse,
      operation,
      code,
      `${why} ${operation.notes.length > 0 ? LOCKED_IS_STUCK : WHAT_IS_LEFT}`,
    );
  };
}

const WHAT_IS_LEFT =
  "The money is in your balance. You can redeem amounts that need no change, while the mint's money lasts. If this was the first refusal, try to redeem again.";
const LOCKED_IS_STUCK = "This wallet cannot redeem a part of a locked payment.";
