// Which notes a request hands in and asks for. See "Choosing notes" in `docs/wallet.md`.
//
// Guardians see the denominations of both. Whatever in them follows from the notes that a wallet holds
// tells what it has paid away, so these rules look at those as little as they can.

import {
  DENOMINATIONS,
  INPUT_NOTES_MAX,
  LOT_NOTES,
  REORDER_PAYMENTS,
  REQUEST_NOTES_MAX,
  SPARE_NOTES_MAX,
  SPLIT_FACTOR,
  STOCK_FEE_PARTS,
  STOCK_PER_DENOMINATION,
  STOCK_PRICE_PARTS,
  SWEPT_NOTES_MAX,
} from "../../limits.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { worth, type Note } from "../../protocol/notes.ts";
import { atLeast, fewest, firstTooLarge, price, upTo, value, type Coin } from "./change.ts";

/** A request that exchanges some of the wallet's own notes for others. */
export interface Plan<T> {
  inputs: T[];
  outputs: number[];
}

/** Spends `budget` on a whole stock if `held` is running out of small notes, or else on none. */
export function outputsFor(budget: bigint, fee: bigint, held: Coin[]): number[] {
  const offered = coins(smallNotes(budget, fee).bought);
  const isLow = ({ denomination }: Coin) => {
    const upToIt = (notes: Coin[]) => worth(notes.filter((it) => it.denomination <= denomination));
    const enough = REORDER_PAYMENTS * (2n * value(denomination) - 1n);
    return upToIt(held) < least(enough, upToIt(offered));
  };
  const smallMax = (budget + SPLIT_FACTOR - 1n) / SPLIT_FACTOR;
  const small = offered.filter(({ denomination }) => value(denomination) <= smallMax);
  return small.some(isLow) ? stock(budget, fee) : fewest(budget, fee);
}

/** The same for no more than `feeMax`, if either choice allows that. `held` may have changed since that was quoted. */
export function outputsWithin(
  budget: bigint,
  fee: bigint,
  held: Coin[],
  feeMax = budget,
): number[] {
  const choices = [outputsFor(budget, fee, held), fewest(budget, fee), stock(budget, fee)];
  return choices.find((outputs) => budget - worth(coins(outputs)) <= feeMax) ?? choices[1]!;
}

/** Makes the `missing` part of a payment of `amount` out of `notes`, if they cover its fees. */
export function split<T extends Coin>(
  notes: T[],
  missing: bigint,
  amount: bigint,
  fee: bigint,
): Plan<T> | undefined {
  const [cost, aim] = [price(missing, fee), ample(notes, amount)];
  const whole = atLeast(notes, aim > cost ? aim : cost);
  if (!whole) return undefined;
  const inputs = [...whole, ...spare(without(notes, whole), SWEPT_NOTES_MAX)];
  const outputs = stock(worth(inputs), fee);
  if (worth(upTo(coins(outputs), missing)) === missing) return { inputs, outputs };
  // Only a fee can leave a stock too small for this. Then the request must show what is missing.
  const others = outputsFor(worth(inputs) - cost, fee, without(notes, inputs));
  return { inputs, outputs: [...others, ...fewest(missing)] };
}

/**
 * The exact notes for more payments than a stock would make, as many of the first as one request holds.
 * With a stock each, they would take turns at the one large note that they all come from.
 */
export function splitForMany<T extends Coin>(
  notes: T[],
  amounts: bigint[],
  fee: bigint,
): Plan<T> | undefined {
  for (
    let count = Math.min(amounts.length, REQUEST_NOTES_MAX);
    count > STOCK_PER_DENOMINATION;
    count >>= 1
  ) {
    const exact = amounts.slice(0, count).flatMap((amount) => fewest(amount));
    const cost = worth(coins(exact)) + fee * BigInt(exact.length);
    const inputs = atLeast(notes, cost);
    if (!inputs || inputs.length > INPUT_NOTES_MAX) continue;
    const outputs = [...exact, ...fewest(worth(inputs) - cost, fee)];
    if (outputs.length <= REQUEST_NOTES_MAX) return { inputs, outputs };
  }
  return undefined;
}

/** The notes of one older keyset, to be reissued in the active one at a mint with no fee. */
export function toMove<T extends Note>(notes: T[], active: Hex): Plan<T> | undefined {
  const of = (wanted: Hex) => notes.filter(({ keyset }) => keyset === wanted);
  const old = notes.find(({ keyset }) => keyset !== active);
  if (!old) return undefined;
  const inputs = of(old.keyset).slice(0, INPUT_NOTES_MAX);
  return { inputs, outputs: outputsFor(worth(inputs), 0n, of(active)) };
}

/**
 * What to reissue unasked at a mint with no fee: a note that stands in the way of paying offline, or
 * else a pile of spare ones. A till would otherwise gather thousands, and a restore would take minutes.
 */
export function toTidy<T extends Coin>(notes: T[]): Plan<T> | undefined {
  const tooLarge = firstTooLarge(notes);
  if (tooLarge) {
    const inputs = atLeast(notes, ample(notes, value(tooLarge.denomination)))!;
    return { inputs, outputs: stock(worth(inputs), 0n) };
  }
  return toSweep(notes);
}

/** Merges a pile of spare notes at a mint with no fee, if there is one. */
export function toSweep<T extends Coin>(notes: T[]): Plan<T> | undefined {
  const inputs = spare(notes, 2 * SPARE_NOTES_MAX);
  if (inputs.length < SPARE_NOTES_MAX) return undefined;
  return { inputs, outputs: outputsFor(worth(inputs), 0n, without(notes, inputs)) };
}

/**
 * Notes of `held` that make `locked` up to one of every denomination below its largest. Alone, the
 * locked notes would be just the outputs of the payer's request. Padded, they show only the largest.
 */
export function paddingFor<T extends Coin>(locked: Coin[], held: T[], fee: bigint): T[] {
  const present = new Set(locked.map(({ denomination }) => denomination));
  if (present.size < locked.length) return [];
  return ALL.filter((it) => it < Math.max(...present) && !present.has(it))
    .flatMap((absent) => held.findLast(({ denomination }) => denomination === absent) ?? [])
    .slice(0, affordable(worth(locked), fee));
}

/** As much of it as `feeMax` allows. */
export function paddingWithin<T extends Coin>(
  locked: Coin[],
  held: T[],
  fee: bigint,
  feeMax?: bigint,
): T[] {
  const padding = paddingFor(locked, held, fee);
  const cost = (budget: bigint) => budget - worth(coins(outputsWithin(budget, fee, [], feeMax)));
  while (
    feeMax !== undefined &&
    padding.length > 0 &&
    cost(worth([...locked, ...padding])) > feeMax
  )
    padding.pop();
  return padding;
}

function stock(budget: bigint, fee: bigint): number[] {
  const { bought, rest } = smallNotes(budget, fee);
  const outputs = [...bought, ...fewest(rest, fee)];
  return outputs.length <= REQUEST_NOTES_MAX ? outputs : fewest(budget, fee);
}

/** Buys a stock of each denomination, from the smallest upwards, as far as its fees allow. */
function smallNotes(budget: bigint, fee: bigint): { bought: number[]; rest: bigint } {
  const rounds = Array<number[]>(STOCK_PER_DENOMINATION).fill(ALL).flat();
  const together = buyWithinFees(
    budget,
    fee,
    [...rounds].sort((a, b) => a - b),
  );
  const notes = coins([...together.bought, ...fewest(together.rest, fee)]);
  // A deposit's budget is one fee less than its amount.
  const dearest = (budget + fee) / STOCK_PRICE_PARTS;
  const isEnough = (largest: number) =>
    worth(notes.filter(({ denomination }) => denomination <= largest)) >=
    BigInt(STOCK_PER_DENOMINATION) * least(dearest, 2n * value(largest) - 1n);
  if (fee === 0n || ALL.filter((it) => value(it) <= dearest).every(isEnough)) return together;
  // If fees allow only a few, one of each pays more prices than several of the smallest.
  return buyWithinFees(budget, fee, rounds);
}

function buyWithinFees(
  budget: bigint,
  fee: bigint,
  order: number[],
): { bought: number[]; rest: bigint } {
  const [bought, countMax] = [[] as number[], affordable(budget, fee)];
  let rest = budget;
  for (const denomination of order) {
    if (bought.length >= countMax || rest < value(denomination) + fee) continue;
    bought.push(denomination);
    rest -= value(denomination) + fee;
  }
  // The rest may fall into more pieces than the whole budget would, and each costs a fee too.
  const worthMin = worth(coins(fewest(budget, fee))) - budget / STOCK_FEE_PARTS;
  while (worth(coins([...bought, ...fewest(rest, fee)])) < worthMin)
    rest += value(bought.pop()!) + fee;
  return { bought, rest };
}

/** How many notes a request for `amount` may have beyond those that it needs. */
function affordable(amount: bigint, fee: bigint): number {
  return fee > 0n ? Number(amount / STOCK_FEE_PARTS / fee) : Infinity;
}

/** What to split for `amount`. Less would soon run out again, and more would grind up savings. */
function ample(notes: Coin[], amount: bigint): bigint {
  const largest = notes.reduce((most, { denomination }) => Math.max(most, denomination), 0);
  return least(amount * SPLIT_FACTOR, value(largest));
}

/** Up to `countMax` notes beyond the stock, in whole lots and the smallest first. */
function spare<T extends Coin>(notes: T[], countMax: number): T[] {
  const spare: T[] = [];
  for (const denomination of ALL.slice(0, -1)) {
    const alike = notes.filter((note) => note.denomination === denomination);
    const count = Math.min(alike.length - STOCK_PER_DENOMINATION, countMax - spare.length);
    if (count > 0) spare.push(...alike.slice(0, count - (count % LOT_NOTES)));
  }
  return spare;
}

const ALL = Array.from({ length: DENOMINATIONS }, (_, denomination) => denomination);
export const coins = (denominations: number[]) =>
  denominations.map((denomination) => ({ denomination }));
const least = (a: bigint, b: bigint) => (a < b ? a : b);

export function without<T>(notes: T[], taken: T[]): T[] {
  const gone = new Set(taken);
  return notes.filter((note) => !gone.has(note));
}
