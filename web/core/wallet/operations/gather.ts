// Getting the notes that a payment needs: choosing them, or else the reissue that comes nearer.

import { Code, Problem } from "../../errors.ts";
import {
  CHANGE_ROUNDS_MAX,
  DELIVERED_NOTES_MAX,
  INPUT_NOTES_MAX,
  SPLIT_FACTOR,
  TOKEN_EXTRA_NOTES_MAX,
  TOKEN_NOTES_MAX,
} from "../../limits.ts";
import { worth } from "../../protocol/notes.ts";
import { atLeast, fewest, price, reach, upTo, type Coin } from "../plan/change.ts";
import type { Context } from "../context.ts";
import type { Operation } from "../operation.ts";
import { bySoundness } from "./overdrafts.ts";
import { nextNumber } from "../store/past.ts";
import { coins, split, splitForMany, without, type Plan } from "../plan/choose.ts";
import { at, balanceOf, begin, figure, withdraw, type Held, type Purse } from "../store/purse.ts";

export interface Need {
  amount: bigint;
  isExact: boolean;
  /** The exact notes would show which ones have run out, so it takes a few large ones. */
  isDiscreet?: boolean;
  /** They are for a token, which must be short enough to paste or scan. */
  isShort?: boolean;
  /** They must be issued to this operation or a later one, so that no copy of the purse can have spent them. */
  freshFrom?: number;
  /** A change must first point a restore to the payment's tag. */
  needsPointer?: boolean;
  /** An earlier try has made that change. */
  hasPointer?: boolean;
  countMax: number;
}

export type PaymentKind = "send" | "lock" | "redeem";

/**
 * An `answer` is a `lock` for a request. A `delivery` is a `send` to a shop, which refuses a long token, and a
 * `cheque` makes do with that if it cannot have its change.
 */
export type Purpose = PaymentKind | "answer" | "delivery" | "cheque";

/** What a payment asks for, and what it makes do with if the mint cannot make that change. */
export function needsOf(
  kind: Purpose,
  amount: bigint,
  purse: Purse,
  { mint, store }: Pick<Context, "mint" | "store">,
  preparedFrom?: number,
): { best: Need; least: Need } {
  const [{ isKeysetClosed }, fee] = [purse, mint.noteFee];
  const exact = { amount, isExact: true };
  const lock = { ...exact, amount: price(amount, fee), countMax: INPUT_NOTES_MAX };
  const [first, hasPointer] = [preparedFrom ?? nextNumber(purse), preparedFrom !== undefined];
  const pointed = { ...lock, freshFrom: first, needsPointer: true, hasPointer };
  switch (kind) {
    case "send":
    case "delivery": {
      const least = { ...exact, countMax: kind === "send" ? TOKEN_NOTES_MAX : DELIVERED_NOTES_MAX };
      if (isKeysetClosed) return { best: least, least };
      const freshFrom = store.isNeverCopied ? undefined : first;
      return { best: { ...least, isShort: true, freshFrom }, least };
    }
    case "lock":
      return { best: lock, least: lock };
    case "answer":
      return { best: pointed, least: pointed };
    case "cheque": {
      const { least } = needsOf("delivery", amount, purse, { mint, store });
      return { best: isKeysetClosed ? least : { ...pointed, isShort: true }, least };
    }
    case "redeem": {
      const isDiscreet = fee === 0n && !isKeysetClosed;
      const countMax = fee === 0n ? INPUT_NOTES_MAX : Infinity;
      const best = { amount, isExact: false, isDiscreet, countMax };
      return { best, least: { ...exact, countMax: Infinity } };
    }
  }
}

/**
 * Which pending operations, here or in another tab, a payment waits for: change, which may be the very
 * notes that it needs, and the others only if it cannot do without what they bring.
 */
export function mayBring(purse: Purse, { amount }: Need): (operation: Operation) => boolean {
  const { spendable, locked, unconfirmed } = balanceOf(purse);
  const changes = purse.operations.filter((it) => it.kind === "change" && it.status === "pending");
  const own = spendable + worth(changes.flatMap(({ notes }) => notes));
  return ({ status, step, kind, transfer, payout }) =>
    status === "pending" &&
    step !== "searching" &&
    step !== "delivering" &&
    kind !== "transfer" &&
    (kind === "change" || own + (transfer || payout ? locked + unconfirmed : 0n) < amount);
}

/** The notes to pay from. Those of a keyset that may be overdrawn are among them only if the rest are too few. */
export function usable(purse: Purse, need: Need, fee: bigint): Held[] {
  const lots = purse.overdrafts ? bySoundness(purse, purse.notes) : [];
  for (let count = 1; count < lots.length; count++) {
    const notes = lots.slice(0, count).flat();
    if (afterChange(notes, need, fee)) return notes;
  }
  return purse.notes;
}

export function choose<T extends Coin>(
  held: T[],
  { amount, isExact, isDiscreet, isShort, freshFrom, countMax }: Need,
): T[] | undefined {
  const below = upTo(
    held.filter((note) => isFresh(note, freshFrom)),
    amount,
  );
  if (isShort && isLong(below, amount)) return undefined;
  const choices = [
    worth(below) === amount && !isDiscreet ? below : undefined,
    isExact ? undefined : atLeast(held, amount),
  ];
  return choices.find((notes) => notes && notes.length <= countMax);
}

export function isFresh({ issuedTo = -1 }: Coin, from = -1): boolean {
  return issuedTo >= from;
}

/**
 * Begins a reissue that breaks a large note, or merges small ones. It may be the first of several, so
 * all are played through first. Or else the wallet could pay for one, and then lack that very fee.
 */
export function changeFor(purse: Purse, need: Need, fee: bigint, waiting: Need[] = []): Operation {
  if (worth(purse.notes) < need.amount) throw notEnough(purse);
  const notes = usable(purse, need, fee);
  if (!afterChange(notes, need, fee)) throw noneLeftForFee();
  // A fee makes it cheaper for a lock to buy only what it lacks.
  const isSharing = (it: Need) =>
    it.isExact && !it.needsPointer && (fee === 0n || it.freshFrom !== undefined);
  const amounts = isSharing(need) ? waiting.filter(isSharing).map(({ amount }) => amount) : [];
  return beginChange(purse, splitForMany(notes, amounts, fee) ?? nextPlan(notes, need, fee)!);
}

/** What the wallet would hold once it has made all the change that it needs, if the fees leave enough. */
export function afterChange(held: Coin[], need: Need, fee: bigint): Coin[] | undefined {
  for (let round = 1; !choose(held, need); round++) {
    const plan = nextPlan(held, need, fee);
    if (!plan || (fee > 0n && round >= CHANGE_ROUNDS_MAX - 1)) return undefined;
    if (shrinksPile(plan.inputs.length, plan.outputs.length)) round--;
    held = afterPlan(held, plan);
  }
  return held;
}

/** Such a merge counts for no limit of rounds. A pile takes as many as it is large, and each leaves it smaller. */
export function shrinksPile(inputs: number, outputs: number): boolean {
  return inputs === INPUT_NOTES_MAX && outputs < inputs / 2;
}

function afterPlan(held: Coin[], { inputs, outputs }: Plan<Coin>): Coin[] {
  const made = outputs.map((denomination) => ({ denomination, issuedTo: Infinity }));
  return [...without(held, inputs), ...made];
}

export function beginChange(purse: Purse, { inputs, outputs }: Plan<Held>): Operation {
  return begin(purse, {
    kind: "change",
    ...at("spending"),
    amount: worth(inputs),
    notes: withdraw(purse, inputs),
    wanted: outputs,
  });
}

export function notEnough(purse: Purse): Problem {
  return new Problem(
    Code.notEnough,
    `That is more than the ${figure(purse, worth(purse.notes))} that you can spend.`,
  );
}

export function noneLeftForFee(): Problem {
  return new Problem(Code.notEnough, "You cannot pay that much and the mint's fee as well.");
}

/** Says what can be paid with no network. */
export function noExactNotes(purse: Purse, need: Need, fee: bigint): Problem {
  const [notes, { amount }] = [usable(purse, need, fee), need];
  if (worth(notes) < amount) return notEnough(purse);
  const [below, all] = [worth(upTo(notes, amount)), worth(notes)];
  if (below === amount)
    return new Problem(
      Code.noExactNotes,
      "That takes too many small notes, and the wallet cannot reach the mint to merge them. Nothing was paid.",
    );
  const nearest = [below, all - worth(upTo(notes, all - amount))].filter((it) => it > 0n);
  return new Problem(
    Code.noExactNotes,
    `The wallet has no exact change for that, and cannot reach the mint to get some. Nothing was paid. You can pay ${nearest.map((it) => figure(purse, it)).join(" or ")} now.`,
  );
}

function isLong(token: Coin[], amount: bigint): boolean {
  return token.length > fewest(amount).length + TOKEN_EXTRA_NOTES_MAX;
}

function nextPlan<T extends Coin>(held: T[], need: Need, fee: bigint): Plan<T> | undefined {
  const { amount, countMax } = need;
  if (worth(held) < amount) return undefined;
  const below = upTo(held, amount);
  if (below.length >= countMax) return merge(below, fee);
  const isForFresh = need.freshFrom !== undefined;
  if (need.isShort && isLong(below, amount)) return exactly(held, amount, fee);
  if (isForFresh && fee > 0n) return renewal(held, amount, fee);

  // It is cheapest to buy only what is missing. But the other notes may not cover its fees.
  for (const [missing, from] of [
    [isForFresh ? 0n : amount - worth(below), without(held, below)],
    [amount, held],
  ] as const) {
    const plan = missing > 0n ? split(from, missing, amount, fee) : undefined;
    if (plan) return plan.inputs.length > INPUT_NOTES_MAX ? merge(plan.inputs, fee) : plan;
  }
  return undefined;
}

/** A stock hides the amount. Where notes cost a fee, it is bought only to keep change for paying offline. */
function renewal<T extends Coin>(held: T[], amount: bigint, fee: bigint): Plan<T> | undefined {
  const [exact, stocked] = [exactly(held, amount, fee), split(held, amount, amount, fee)];
  if (!stocked || stocked.inputs.length > INPUT_NOTES_MAX) return exact;
  if (isLong(upTo(coins(stocked.outputs), amount), amount)) return exact;
  if (!exact) return stocked;
  const reachAfter = (plan: Plan<T>) => {
    const notes = afterPlan(held, plan);
    return reach(without(notes, upTo(notes, amount)));
  };
  const left = reachAfter(exact);
  return left < amount * SPLIT_FACTOR && left < reachAfter(stocked) ? stocked : exact;
}

/** Makes the fewest notes for the amount, or merges some on the way there. */
function exactly<T extends Coin>(held: T[], amount: bigint, fee: bigint): Plan<T> | undefined {
  const [below, cost] = [upTo(held, amount), price(amount, fee)];
  const more = atLeast(without(held, below), cost - worth(below));
  if (!more) return undefined;
  const inputs = [...more, ...below];
  if (inputs.length > INPUT_NOTES_MAX) return merge(inputs, fee);
  return { inputs, outputs: [...fewest(amount), ...fewest(worth(inputs) - cost, fee)] };
}

function merge<T extends Coin>(largestFirst: T[], fee: bigint): Plan<T> {
  const inputs = largestFirst.slice(-INPUT_NOTES_MAX);
  return { inputs, outputs: fewest(worth(inputs), fee) };
}
