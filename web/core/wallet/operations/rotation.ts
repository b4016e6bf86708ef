// What becomes of a request for notes in a keyset that another has replaced.

import { Code } from "../../errors.ts";
import type { Context } from "../context.ts";
import { nextDraft, type Draft } from "./draft.ts";
import { fail } from "./endings.ts";
import { release } from "./offers.ts";
import type { Consequence } from "./finish.ts";

export const FEE_CHANGED =
  "The mint has changed its fee meanwhile. The money is still in your balance, so you can try again.";
const KEYS_LOST =
  "The mint has lost its newest keys meanwhile. The money is still in your balance, so you can try again.";

/**
 * Acts on a refusal with error 203 or 205, once a later keyset has been activated, or on the loss of the keyset.
 *
 * A request for the wallet's own notes changes nothing but its keyset, and skips none. So every copy of the
 * purse comes to the same requests, however many rotations it has heard of.
 */
export function moveOn(context: Context, draft: Draft): Consequence {
  const { keysets } = context.mint;
  return (purse, operation) => {
    if (operation.step === "spending") {
      if (!keysets.has(draft.keyset)) return feeChanged(context, KEYS_LOST)(purse, operation);
      const keyset = keysets.after(draft.keyset)!;
      if (keysets.feeOf(keyset) !== keysets.feeOf(draft.keyset))
        return feeChanged(context)(purse, operation);
      operation.draft = { ...draft, keyset };
    } else if (draft.inputs.kind === "deposit") {
      operation.draft = nextDraft(context, purse, operation, draft.inputs.value);
    } else {
      release(context.mint, purse, operation, operation.padding ?? []);
      delete operation.padding;
      delete operation.draft;
    }
  };
}

export function feeChanged({ mint }: Context, message = FEE_CHANGED): Consequence {
  return (purse, operation) => {
    release(mint, purse, operation, operation.notes.splice(0));
    fail(purse, operation, Code.keysetRetired, message);
  };
}
