// A request's outputs. They follow from the 12 words, so they are rebuilt and never stored.

import type { Hex } from "../protocol/borsh.ts";
import type { Federation } from "../protocol/federation.ts";
import { lock, type Payee } from "../protocol/locks.ts";
import { blind, expand, unblind, verifyNotes } from "../protocol/notes.ts";
import type { Summary } from "../protocol/request.ts";
import { publicKey, publicKeys } from "../protocol/signing.ts";
import type { Payout } from "../protocol/statements.ts";
import type { Held } from "./purse.ts";
import type { Secrets } from "./secrets.ts";

/** What the ledger's record of a request holds, and the counter of its tag. */
export interface Outline {
  counter: number;
  inputsDigest: Hex;
  keyset: Hex;
  denominations: number[];
  payout: Payout | null;
}

export class Outputs {
  readonly #outputs;

  /** With a payee, each note's `secret` is its nonce, which spends nothing. */
  constructor(
    private readonly secrets: Secrets,
    private readonly outline: Outline,
    payee?: Payee,
  ) {
    const { counter, inputsDigest, keyset, denominations } = outline;
    this.#outputs = denominations.map((denomination, index) => {
      const { secret, factor } = expand(secrets.outputSeed(counter, inputsDigest, index, payee));
      const serial = payee
        ? lock(payee, { keyset, denomination, nonce: secret }).serial
        : publicKey(secret);
      return { note: { keyset, denomination, serial, secret }, factor };
    });
  }

  summary(): Summary {
    const { counter, inputsDigest, keyset, payout } = this.outline;
    const outputs = this.#outputs.map(({ note: { denomination, serial }, factor }) => {
      return { denomination, blinded: blind(serial, factor) };
    });
    return {
      inputsDigest,
      terms: { tag: publicKey(this.secrets.tag(counter)), keyset, outputs, payout },
    };
  }

  /** Unblinds the notes that are wanted, and throws unless they all verify. */
  open(mint: Federation, blindSignatures: Hex[], isWanted = (_serial: Hex) => true): Held[] {
    const notes = this.#outputs.flatMap(({ note, factor }, i) =>
      isWanted(note.serial) ? { ...note, signature: unblind(blindSignatures[i]!, factor) } : [],
    );
    verifyNotes(mint, notes);
    return notes;
  }
}

/** The serials of outputs that are not locked. A restore needs thousands, and little else of them. */
export function serialsOf(
  secrets: Secrets,
  { counter, inputsDigest, denominations }: Outline,
): Promise<Hex[]> {
  return publicKeys(
    denominations.map(
      (_, index) => expand(secrets.outputSeed(counter, inputsDigest, index)).secret,
    ),
  );
}
