// Which notes to hand over, and which to ask for.

import {
  DENOMINATIONS,
  INPUT_NOTES_MAX,
  REQUEST_NOTES_MAX,
  SPARE_NOTES_MAX,
  STOCK_PER_DENOMINATION,
} from "../limits.ts";
import { worth } from "../protocol/notes.ts";

type Coin = { denomination: number };

/** The fewest denominations that `budget` buys at `fee` a note. At most `fee` is left over. */
export function fewest(budget: bigint, fee = 0n): number[] {
  const bought = [];
  for (let denomination = DENOMINATIONS - 1; denomination >= 0; denomination--) {
    for (const cost = value(denomination) + fee; budget >= cost; budget -= cost)
      bought.push(denomination);
  }
  return bought.reverse();
}

/** What new notes of exactly `amount` cost. */
export function price(amount: bigint, fee: bigint): bigint {
  return amount + fee * BigInt(fewest(amount).length);
}

/**
 * What to ask for with `budget`, in ascending order: the wanted notes, then small ones to fill the
 * stock for paying offline, then the rest in as few as possible. Where notes cost a fee, the stock
 * gets no more than a hundredth of the budget in fees.
 */
export function outputsFor(
  budget: bigint,
  fee: bigint,
  held: Coin[],
  wanted: number[] = [],
): number[] {
  budget -= wanted.reduce((sum, denomination) => sum + value(denomination) + fee, 0n);
  const plain = [...wanted, ...fewest(budget, fee)];

  const stock = [];
  let allowance = budget / 100n;
  for (let denomination = 0; denomination < DENOMINATIONS; denomination++) {
    const cost = value(denomination) + fee;
    let count = held.filter((note) => note.denomination === denomination).length;
    for (; count < STOCK_PER_DENOMINATION && budget >= cost && allowance >= fee; count++) {
      stock.push(denomination);
      budget -= cost;
      allowance -= fee;
    }
  }
  const stocked = [...wanted, ...stock, ...fewest(budget, fee)];
  return (stocked.length <= REQUEST_NOTES_MAX ? stocked : plain).sort((a, b) => a - b);
}

/** The notes that come nearest to `amount` from below. They are exact if any choice is. */
export function upTo<T extends Coin>(notes: T[], amount: bigint): T[] {
  return ascending(notes)
    .reverse()
    .filter(
      ({ denomination }) => value(denomination) <= amount && (amount -= value(denomination)) >= 0n,
    );
}

/** A few notes that are worth at least `amount`, if all of them are. */
export function atLeast<T extends Coin>(notes: T[], amount: bigint): T[] | undefined {
  if (worth(notes) < amount) return undefined;
  const [left, chosen] = [ascending(notes), [] as T[]];
  while (amount > 0n) {
    const note = left.find(({ denomination }) => value(denomination) >= amount) ?? left.pop()!;
    chosen.push(note);
    amount -= value(note.denomination);
  }
  return chosen;
}

/** The smallest note that must be broken before the notes can pay every amount up to their worth. */
export function firstTooLarge<T extends Coin>(notes: T[]): T | undefined {
  let reach = 0n;
  for (const note of ascending(notes)) {
    if (value(note.denomination) > reach + 1n) return note;
    reach += value(note.denomination);
  }
  return undefined;
}

/**
 * The notes to reissue unasked, if any: one that stands in the way of paying offline, or else a pile
 * of spare ones. A till would otherwise gather thousands, and a restore would take minutes.
 */
export function toTidy<T extends Coin>(notes: T[]): T[] | undefined {
  const tooLarge = firstTooLarge(notes);
  if (tooLarge) return [tooLarge];
  const spare = ascending(notes).filter(
    ({ denomination }, i, all) =>
      denomination < DENOMINATIONS - 1 &&
      all[i - STOCK_PER_DENOMINATION]?.denomination === denomination,
  );
  return spare.length >= SPARE_NOTES_MAX ? spare.slice(0, INPUT_NOTES_MAX) : undefined;
}

const value = (denomination: number) => 1n << BigInt(denomination);
const ascending = <T extends Coin>(notes: T[]) =>
  notes.toSorted((a, b) => a.denomination - b.denomination);
