// The arithmetic of notes: which make an amount, and what a budget buys. `plan/choose.ts` decides with it.

import { DENOMINATIONS } from "../../limits.ts";
import { worth } from "../../protocol/notes.ts";

export type Coin = { denomination: number; issuedTo?: number };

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

/** What `budget` buys, so that some of it is worth `amount`, if the fees allow that. */
export function including(amount: bigint, budget: bigint, fee: bigint): number[] {
  const rest = budget - price(amount, fee);
  return rest < 0n ? fewest(budget, fee) : [...fewest(amount), ...fewest(rest, fee)];
}

/** The notes that come nearest to `amount` from below. They are exact if any choice is. */
export function upTo<T extends Coin>(notes: T[], amount: bigint): T[] {
  return ascending(notes)
    .reverse()
    .filter(
      ({ denomination }) => value(denomination) <= amount && (amount -= value(denomination)) >= 0n,
    );
}

/** A few notes that are worth at least `amount`, if all of them are. Of equal ones it takes the last. */
export function atLeast<T extends Coin>(notes: T[], amount: bigint): T[] | undefined {
  if (worth(notes) < amount) return undefined;
  const [left, chosen] = [ascending(notes), [] as T[]];
  while (amount > 0n) {
    const enough = left.find(({ denomination }) => value(denomination) >= amount)?.denomination;
    const note = left.findLast(({ denomination }) => denomination === enough) ?? left.pop()!;
    chosen.push(note);
    amount -= value(note.denomination);
  }
  return chosen;
}

/** The smallest note that must be broken before the notes can pay every amount up to their worth. */
export function firstTooLarge<T extends Coin>(notes: T[]): T | undefined {
  const next = reach(notes) + 1n;
  return ascending(notes).find(({ denomination }) => value(denomination) > next);
}

/** The notes can pay every amount up to this. */
export function reach(notes: Coin[], moreByDenomination: number[] = []): bigint {
  const counts = Array.from({ length: DENOMINATIONS }, (_, it) => moreByDenomination[it] ?? 0);
  for (const { denomination } of notes) counts[denomination]!++;
  let sum = 0n;
  for (const [denomination, count] of counts.entries())
    if (value(denomination) <= sum + 1n) sum += BigInt(count) * value(denomination);
  return sum;
}

export const value = (denomination: number) => 1n << BigInt(denomination);
export const ascending = <T extends Coin>(notes: T[]) =>
  notes.toSorted((a, b) => a.denomination - b.denomination);
