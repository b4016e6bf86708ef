// A request's outputs. They follow from the 12 words, so they are rebuilt and never stored.

import { inParts, type Crew } from "../../crew.ts";
import { PART_NOTES_MIN } from "../../limits.ts";
import type { Hex } from "../../protocol/borsh.ts";
import type { Federation } from "../../protocol/federation.ts";
import { lockedSeed } from "../../protocol/fixed-tags.ts";
import type { Payee } from "../../protocol/locks.ts";
import type { Blinded } from "../../protocol/outputs.ts";
import type { Summary } from "../../protocol/request.ts";
import { publicKey } from "../../protocol/signing.ts";
import type { Payout } from "../../protocol/statements.ts";
import type { Held } from "../store/purse.ts";
import type { Secrets } from "../seed.ts";

/** A tag that a payment request fixes, or the key of one of the command line's payments. */
export interface Fixed {
  tag: Hex;
  /** There is none if only a shop can sign for it. */
  secret?: Hex;
  /** What the outputs follow from if they are locked. Otherwise they are the payee's own notes. */
  lock?: { payee: Payee; root: Hex };
  /** A key has fixed it, so other locks may have the same address and amount, and other notes are a token. */
  isKeyed?: boolean;
}

/** A request's tag: that of a counter, or a fixed one. With both, the counter's is its second tag. */
export interface Place {
  counter?: number;
  fixed?: Fixed;
}

export function tagSecretAt(secrets: Secrets, { counter, fixed }: Place): Hex {
  return fixed ? fixed.secret! : secrets.tag(counter!);
}

/** What the ledger's record of a request holds, and where. */
export interface Outline extends Place {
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
    payee = outline.fixed?.lock?.payee,
  ): Promise<Outputs> {
    const { fixed, inputsDigest, keyset, denominations, payout } = outline;
    const wanted = seedsOf(secrets, outline, payee).map((seed, i) => ({
      seed,
      denomination: denominations[i]!,
    }));
    const blinded = await inParts(crew, wanted, PART_NOTES_MIN, (part) =>
      crew.run("blindAll", part, keyset, payee),
    );
    const outputs = blinded.map(({ denomination, blinded }) => ({ denomination, blinded }));
    const tag = outline.tag ?? fixed?.tag ?? publicKey(tagSecretAt(secrets, outline));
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
  const { counter, fixed, inputsDigest, denominations } = outline;
  return denominations.map((_, index) => {
    if (!fixed) return secrets.outputSeed(counter!, inputsDigest, index, payee);
    return fixed.lock
      ? lockedSeed(fixed.lock.root, inputsDigest, index)
      : secrets.claimedSeed(fixed.tag, inputsDigest, index);
  });
}
