// A request's outputs. They follow from the 12 words, so they are rebuilt and never stored.

import { inParts, type Crew } from "../crew.ts";
import { PART_NOTES_MIN } from "../limits.ts";
import type { Hex } from "../protocol/borsh.ts";
import type { Federation } from "../protocol/federation.ts";
import type { Payee } from "../protocol/locks.ts";
import type { Blinded } from "../protocol/outputs.ts";
import type { Summary } from "../protocol/request.ts";
import { publicKey } from "../protocol/signing.ts";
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
  private constructor(
    private readonly crew: Crew,
    private readonly outputs: Blinded[],
    readonly summary: Summary,
  ) {}

  /** With a payee, each note's `secret` is its nonce, which spends nothing. */
  static async of(
    { crew, secrets }: { crew: Crew; secrets: Secrets },
    outline: Outline & { tag?: Hex },
    payee?: Payee,
  ): Promise<Outputs> {
    const { counter, inputsDigest, keyset, denominations, payout } = outline;
    const wanted = seedsOf(secrets, outline, payee).map((seed, i) => ({
      seed,
      denomination: denominations[i]!,
    }));
    const blinded = await inParts(crew, wanted, PART_NOTES_MIN, (part) =>
      crew.run("blindAll", part, keyset, payee),
    );
    const outputs = blinded.map(({ denomination, blinded }) => ({ denomination, blinded }));
    const tag = outline.tag ?? publicKey(secrets.tag(counter));
    return new Outputs(crew, blinded, { inputsDigest, terms: { tag, keyset, outputs, payout } });
  }

  get serials(): Hex[] {
    return this.outputs.map(({ serial }) => serial);
  }

  /** Unblinds the notes that are wanted, and throws unless they all verify. */
  async open(
    mint: Federation,
    blindSignatures: Hex[],
    isWanted = (_serial: Hex) => true,
  ): Promise<Held[]> {
    const [{ crew }, { keyset }] = [this, this.summary.terms];
    const wanted = this.outputs
      .map((it, i) => ({
        ...it,
        key: mint.keysets.mintKey(keyset, it.denomination),
        blindSignature: blindSignatures[i]!,
      }))
      .filter(({ serial }) => isWanted(serial));
    const signatures = await inParts(crew, wanted, PART_NOTES_MIN, (part) =>
      crew.run("unblindAll", part),
    );
    return wanted.map(({ denomination, serial, secret }, i) => {
      return { keyset, denomination, serial, secret, signature: signatures[i]! };
    });
  }
}

export function seedsOf(secrets: Secrets, outline: Outline, payee?: Payee): Hex[] {
  const { counter, inputsDigest, denominations } = outline;
  return denominations.map((_, index) => secrets.outputSeed(counter, inputsDigest, index, payee));
}
