// Which amounts an operation may have, and what it would cost. None of it needs a network.

import { Code, Problem } from "../../errors.ts";
import { AMOUNT_MAX, INPUT_NOTES_MAX } from "../../limits.ts";
import type { Hex } from "../../protocol/borsh.ts";
import type { Federation } from "../../protocol/federation.ts";
import { worth } from "../../protocol/notes.ts";
import { fewest, type Coin } from "../plan/change.ts";
import type { Context } from "../context.ts";
import { afterChange, choose, needsOf, noExactNotes, noneLeftForFee, notEnough } from "./gather.ts";
import { usable, type Need, type Purpose } from "./gather.ts";
import { worthOfPile } from "../store/pile.ts";
import { coins, outputsFor, paddingFor, without } from "../plan/choose.ts";
import { balanceOf, figure, inActiveKeyset, type Purse } from "../store/purse.ts";

/** What an operation would do if it began now, and nothing else did. */
export interface Quote {
  amount: bigint;
  /** All that the mint would take, also for making change. */
  fee: bigint;
  /** A token may cost this much less than `fee`. That depends on the wallet's notes when it is reissued. */
  saving?: bigint;
  /** What the reserve would take from the member's accounts, on top of the amount. */
  reserveFee?: bigint;
  /** What could be spent afterwards. */
  spendable: bigint;
}

/** It is called before anything is written, since plain JavaScript can pass any value. */
export function checkAmount(
  kind: Purpose | "deposit" | "faucet",
  amount: bigint,
  mint: Federation,
): void {
  const fee = mint.noteFee;
  if (typeof amount !== "bigint") throw notBigint();
  const isFree = kind === "faucet" || kind === "redeem";
  const least = (isFree ? 0n : kind === "deposit" ? 2n * fee : fee) + 1n;
  if (amount < least)
    throw new Problem(Code.badAmount, `The amount must be at least ${figure(mint, least)}.`);
  if (amount > AMOUNT_MAX)
    throw new Problem(Code.badAmount, `The amount must be at most ${figure(mint, AMOUNT_MAX)}.`);
}

export function checkFeeMax(feeMax: bigint | undefined): void {
  if (feeMax !== undefined && typeof feeMax !== "bigint") throw notBigint();
}

export function quotePayment(
  kind: Purpose,
  amount: bigint,
  purse: Purse,
  context: Pick<Context, "mint" | "store">,
  isOffline: boolean,
  preparedFrom?: number,
): Quote {
  const { noteFee } = context.mint;
  // A payment waits for change that is under way.
  const coming = purse.operations.flatMap(({ status, wanted, number }) =>
    status === "pending" && wanted ? coins(wanted).map((it) => ({ ...it, issuedTo: number })) : [],
  );
  const total = worth(purse.notes) + worth(coming);
  if (total < amount) throw notEnough(purse);
  const { best, least } = needsOf(kind, amount, purse, context, preparedFrom);
  const makesNoChange = isOffline && ["send", "delivery", "cheque"].includes(kind);
  if (makesNoChange && !choose(usable(purse, least, noteFee), least))
    throw noExactNotes(purse, least, noteFee);
  for (const need of makesNoChange ? [least] : [best, least]) {
    const fee = feeFor(amount, need, [...usable(purse, need, noteFee), ...coming], noteFee);
    if (fee !== undefined) return { amount, fee, spendable: total - amount - fee };
  }
  throw noneLeftForFee();
}

/** Of paying from these notes, if they cover the fees. */
export function feeFor(
  amount: bigint,
  need: Need,
  notes: Coin[],
  noteFee: bigint,
): bigint | undefined {
  const held = afterChange(notes, need, noteFee);
  if (!held) return undefined;
  const paid = choose(held, need)!;
  const [kept, budget] = [without(held, paid), worth(paid) - need.amount];
  const isInParts = paid.length > INPUT_NOTES_MAX;
  const change = isInParts ? fewest(budget, noteFee) : outputsFor(budget, noteFee, kept);
  return worth(notes) - amount - worth(kept) - worth(coins(change));
}

export function quoteDeposit(amount: bigint, purse: Purse, noteFee: bigint): Quote {
  const gained = worth(coins(outputsFor(amount - noteFee, noteFee, purse.notes)));
  return { amount, fee: amount - gained, spendable: balanceOf(purse).spendable + gained };
}

/** A locked token has a `salt`. */
export function quoteToken(
  { notes, salt }: { notes: Coin[]; salt?: Hex },
  purse: Purse,
  mint: Federation,
): Quote {
  const padding = salt ? paddingFor(notes, inActiveKeyset(purse, mint), mint.noteFee) : [];
  return quoteReissue(notes, purse, mint.noteFee, padding);
}

/** For the notes of a token or of a restore, in a wallet that also has `others`. */
export function quoteReissue(
  notes: Coin[],
  others: Pick<Purse, "notes" | "pile">,
  noteFee: bigint,
  padding: Coin[] = [],
): Quote {
  const held = others.notes;
  const padded = feeToReissue([...notes, ...padding], without(held, padding), noteFee);
  const alone = worth(notes) - worth(coins(fewest(worth(notes), noteFee)));
  const fee = padding.length > 0 && alone > padded ? alone : padded;
  return {
    amount: worth(notes),
    fee,
    ...(fee > padded && { saving: fee - padded }),
    spendable: worth(held) + worthOfPile(others) + worth(notes) - fee,
  };
}

export function feeToReissue(notes: Coin[], held: Coin[], noteFee: bigint): bigint {
  let fee = 0n;
  for (let from = 0; from < notes.length; from += INPUT_NOTES_MAX) {
    const budget = worth(notes.slice(from, from + INPUT_NOTES_MAX));
    const outputs = coins(outputsFor(budget, noteFee, held));
    // What buys no note is paid out, for nothing.
    if (outputs.length > 0) fee += budget - worth(outputs);
    held = [...held, ...outputs];
  }
  return fee;
}

function notBigint(): Problem {
  return new Problem(Code.badAmount, "An amount must be a bigint, such as 250n.");
}
