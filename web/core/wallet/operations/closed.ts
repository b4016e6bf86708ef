// What becomes of an operation at a mint that has closed its keyset, and so issues no notes.

import { Code } from "../../errors.ts";
import { worth } from "../../protocol/notes.ts";
import type { Context } from "../context.ts";
import { cashingOut, type Draft } from "./draft.ts";
import { fail } from "./endings.ts";
import { isAllOrNothing } from "../operation.ts";
import { release } from "./offers.ts";
import { isOverdrawn, noteOverdraft } from "./overdrafts.ts";
import type { Consequence } from "./finish.ts";

/**
 * Acts on a refusal with error 204, or with 203 while no later keyset is active.
 *
 * The wallet's own notes go back to its balance. What was on its way in has no other way to become
 * the member's alone, so it is asked for again as a payout. If the mint has too little left for
 * that, the notes join the balance, from which a part can be redeemed.
 */
export function meetClosedKeyset(context: Context, draft: Draft, code: number): Consequence {
  return (purse, operation) => {
    purse.isKeysetClosed ||= code === Code.keysetClosed;
    if (code === Code.overdraft) noteOverdraft(purse, draft);
    release(context.mint, purse, operation, operation.padding ?? []);
    delete operation.padding;
    if (operation.isCut) {
      [operation.notes, operation.lost] = [[], operation.amount];
      return fail(purse, operation, code, "The mint has stopped making change.");
    }
    if (code === Code.keysetClosed && operation.step !== "spending") {
      operation.draft = cashingOut(context, purse, operation, draft);
      return;
    }
    if (isAllOrNothing(operation)) {
      operation.lost = worth(operation.notes.splice(0));
      return fail(purse, operation, code, "The mint has less money left than this.");
    }
    if (operation.step !== "spending" && !operation.notes.every((it) => isOverdrawn(purse, it))) {
      // The next request leaves the overdrawn keyset out.
      delete operation.draft;
      return;
    }
    const isOlder = operation.notes.some(({ keyset }) => keyset !== context.mint.keysets.active);
    for (const note of operation.notes) {
      if (operation.kind === "receive" || operation.kind === "send") note.isExposed = true;
      if (operation.kind === "restore") note.isShared = true;
    }
    // A locked note's secret is the payee's key, so it must never get into a token.
    release(
      context.mint,
      purse,
      operation,
      operation.notes.filter(({ tweak }) => !tweak),
    );
    operation.notes = operation.notes.filter(({ tweak }) => tweak);
    const why =
      code === Code.keysetClosed
        ? "The mint has stopped making change."
        : `The mint has less money left ${isOlder ? "for notes of its older keys " : ""}than this.`;
    const left = isOlder && code === Code.overdraft ? OTHERS_FIRST : WHAT_IS_LEFT;
    fail(purse, operation, code, `${why} ${operation.notes.length > 0 ? LOCKED_IS_STUCK : left}`);
  };
}

const WHAT_IS_LEFT =
  "The money is in your balance. You can redeem amounts that need no change, while the mint's money lasts. If this was the first refusal, try to redeem again.";
const OTHERS_FIRST =
  "The money is in your balance. From now on the wallet spends your other notes first.";
const LOCKED_IS_STUCK = "This wallet cannot redeem a part of a locked payment.";
