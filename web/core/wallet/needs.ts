// Getting the notes that a payment needs: choosing them, or else the reissue that comes nearer.

import { Code, Problem } from "../errors.ts";
import { INPUT_NOTES_MAX } from "../limits.ts";
import { worth } from "../protocol/notes.ts";
import { atLeast, fewest, price, upTo } from "./change.ts";
import { begin, withdraw, type Held, type Operation, type Purse } from "./purse.ts";

export interface Need {
  amount: bigint;
  isExact: boolean;
  countMax: number;
}

export function choose(held: Held[], { amount, isExact, countMax }: Need): Held[] | undefined {
  const below = upTo(held, amount);
  const choices = [
    worth(below) === amount ? below : undefined,
    isExact ? undefined : atLeast(held, amount),
  ];
  return choices.find((notes) => notes && notes.length <= countMax);
}

/** Begins a reissue that breaks a large note, or merges small ones. */
export function changeFor(purse: Purse, { amount, countMax }: Need, fee: bigint): Operation {
  const below = upTo(purse.notes, amount);
  if (worth(purse.notes) < amount) throw notEnough(purse);
  if (below.length >= countMax) return beginMerging(purse, below, fee);

  // It is cheapest to buy only what is missing. But the other notes may not cover its fees.
  const others = purse.notes.filter((note) => !below.includes(note));
  for (const [missing, from] of [
    [amount - worth(below), others],
    [amount, purse.notes],
  ] as const) {
    const notes = missing > 0n ? atLeast(from, price(missing, fee)) : undefined;
    if (!notes) continue;
    return notes.length > INPUT_NOTES_MAX
      ? beginMerging(purse, notes, fee)
      : beginChange(purse, notes, fewest(missing));
  }
  throw new Problem(
    Code.notEnough,
    "You cannot pay that much and the mint's fee for making change.",
  );
}

export function beginChange(purse: Purse, notes: Held[], wanted: number[] = []): Operation {
  return begin(purse, {
    kind: "change",
    amount: worth(notes),
    notes: withdraw(purse, notes),
    wanted,
  });
}

export function notEnough(purse: Purse): Problem {
  return new Problem(
    Code.notEnough,
    `That is more than the ${worth(purse.notes)} that you can spend.`,
  );
}

function beginMerging(purse: Purse, largestFirst: Held[], fee: bigint): Operation {
  const notes = largestFirst.slice(-INPUT_NOTES_MAX);
  return beginChange(purse, notes, fewest(worth(notes), fee));
}
