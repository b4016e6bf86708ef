// Which amounts an operation may have, and what it would cost. None of it needs a network.

import { Code, Problem } from "../errors.ts";
import { AMOUNT_MAX, INPUT_NOTES_MAX } from "../limits.ts";
import type { Federation } from "../protocol/federation.ts";
import { worth } from "../protocol/notes.ts";
import { fewest, type Coin } from "./change.ts";
import type { Context } from "./context.ts";
import { afterChange, choose, needsOf, noExactNotes, noneLeftForFee, notEnough } from "./needs.ts";
import { usable, type PaymentKind } from "./needs.ts";
import { coins, outputsFor, paddingFor, without } from "./plan.ts";
import { figure, inActiveKeyset, type Purse } from "./purse.ts";

/** What an operation would do if it began now, and nothing else did. */
export interface Quote {
  amount: bigint;
  /** All that the mint would take, also for making change. */
  fee: bigint;
  /** What the reserve would take from the member's accounts, on top of the amount. */
  reserveFee?: bigint;
  /** What could be spent afterwards. */
  spendable: bigint;
}

/** It is called before anything is written, since plain JavaScript can pass any value. */
export function checkAmount(
  kind: PaymentKind | "deposit" | "faucet",
  amount: bigint,
  mint: Federation,
): void {
  const fee = mint.noteFee;
  if (typeof amount !== "bigint") throw notBigint();
  const least = { faucet: 0n, redeem: 0n, send: fee, lock: fee, deposit: 2n * fee }[kind] + 1n;
  if (amount < least)
    throw new Problem(Code.badAmount, `The amount must be at least ${figure(mint, least)}.`);
  if (amount > AMOUNT_MAX)
    throw new Problem(Code.badAmount, `The amount must be at most ${figure(mint, AMOUNT_MAX)}.`);
}

export function checkFeeMax(feeMax: bigint | undefined): void {
  if (feeMax !== undefined && typeof feeMax !== "bigint") throw notBigint();
}

export function quotePayment(
  kind: PaymentKind,
  amount: bigint,
  purse: Purse,
  context: Pick<Context, "mint" | "store">,
  isOffline: boolean,
): Quote {
  const { noteFee } = context.mint;
  // A payment waits for change that is under way.
  const coming = purse.operations.flatMap((it) => (it.status === "pending" && it.wanted) || []);
  const total = worth(purse.notes) + worth(coins(coming));
  if (total < amount) throw notEnough(purse);
  const { best, least } = needsOf(kind, amount, purse, context);
  const makesNoChange = isOffline && kind === "send";
  if (makesNoChange && !choose(usable(purse, least, noteFee), least))
    throw noExactNotes(purse, least, noteFee);
  for (const need of makesNoChange ? [least] : [best, least]) {
    const notes = [...usable(purse, need, noteFee), ...coins(coming)];
    const held = afterChange(notes, need, noteFee);
    if (!held) continue;
    const paid = choose(held, need)!;
    const [kept, budget] = [without(held, paid), worth(paid) - need.amount];
    const isInParts = paid.length > INPUT_NOTES_MAX;
    const change = isInParts ? fewest(budget, noteFee) : outputsFor(budget, noteFee, kept);
    const fee = worth(notes) - amount - worth(kept) - worth(coins(change));
    return { amount, fee, spendable: total - amount - fee };
  }
  throw noneLeftForFee();
}

export function quoteDeposit(amount: bigint, { notes }: Purse, noteFee: bigint): Quote {
  const gained = worth(coins(outputsFor(amount - noteFee, noteFee, notes)));
  return { amount, fee: amount - gained, spendable: worth(notes) + gained };
}

export function quoteToken(
  notes: Coin[],
  isLocked: boolean,
  purse: Purse,
  mint: Federation,
): Quote {
  const padding = isLocked ? paddingFor(notes, inActiveKeyset(purse, mint), mint.noteFee) : [];
  return quoteReissue(notes, purse.notes, mint.noteFee, padding);
}

/** For the notes of a token or of a restore, in a wallet that also has `held`. */
export function quoteReissue(
  notes: Coin[],
  held: Coin[],
  noteFee: bigint,
  padding: Coin[] = [],
): Quote {
  const fee = feeToReissue([...notes, ...padding], without(held, padding), noteFee);
  return { amount: worth(notes), fee, spendable: worth(held) + worth(notes) - fee };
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
