// Getting the notes that a payment needs: choosing them, or else the reissue that comes nearer.

import { Code, Problem } from "../errors.ts";
import { INPUT_NOTES_MAX } from "../limits.ts";
import { worth } from "../protocol/notes.ts";
import { atLeast, fewest, upTo } from "./change.ts";
import { split, type Plan } from "./plan.ts";
import { balanceOf, begin, withdraw, type Held, type Operation, type Purse } from "./purse.ts";

export interface Need {
  amount: bigint;
  isExact: boolean;
  countMax: number;
  /** Ends the need, when the member no longer waits. */
  signal?: AbortSignal;
}

/**
 * Which pending operations, here or in another tab, a payment waits for: change, which may be the very
 * notes that it needs, and the others only if it cannot do without what they bring.
 */
export function mayBring(purse: Purse, { amount }: Need): (operation: Operation) => boolean {
  const { spendable, locked, unconfirmed } = balanceOf(purse);
  const changes = purse.operations.filter((it) => it.kind === "change" && it.status === "pending");
  const own = spendable + worth(changes.flatMap(({ notes }) => notes));
  return ({ status, kind, transfer, payout }) =>
    status === "pending" &&
    (kind === "change" || own + (transfer || payout ? locked + unconfirmed : 0n) < amount);
}

export function choose(held: Held[], { amount, isExact, countMax }: Need): Held[] | undefined {
  const below = upTo(held, amount);
  const choices = [
    worth(below) === amount ? below : undefined,
    isExact ? undefined : atLeast(held, amount),
  ];
  return choices.find((notes) => notes && notes.length <= countMax);
}

/** Begins a reissue that breaks a large note, or merges small ones. It may be the first of several. */
export function changeFor(purse: Purse, need: Need, fee: bigint, isFirst: boolean): Operation {
  const { amount, countMax } = need;
  const merge = (notes: Held[]) => {
    // Or else the wallet could pay for a merge, and then lack that very fee.
    if (isFirst && worth(purse.notes) < amount + mergingFeesMax(purse.notes, fee))
      throw noneLeftForFee();
    return beginMerging(purse, notes, fee);
  };
  const below = upTo(purse.notes, amount);
  if (worth(purse.notes) < amount) throw notEnough(purse);
  if (below.length >= countMax) return merge(below);

  // It is cheapest to buy only what is missing. But the other notes may not cover its fees.
  const others = purse.notes.filter((note) => !below.includes(note));
  for (const [missing, from] of [
    [amount - worth(below), others],
    [amount, purse.notes],
  ] as const) {
    const plan = missing > 0n ? split(from, missing, amount, fee) : undefined;
    if (!plan) continue;
    return plan.inputs.length > INPUT_NOTES_MAX ? merge(plan.inputs) : beginChange(purse, plan);
  }
  throw noneLeftForFee();
}

export function beginChange(purse: Purse, { inputs, outputs }: Plan<Held>): Operation {
  return begin(purse, {
    kind: "change",
    amount: worth(inputs),
    notes: withdraw(purse, inputs),
    wanted: outputs,
  });
}

export function notEnough(purse: Purse): Problem {
  return new Problem(
    Code.notEnough,
    `That is more than the ${worth(purse.notes)} that you can spend.`,
  );
}

export function noneLeftForFee(): Problem {
  return new Problem(Code.notEnough, "You cannot pay that much and the mint's fee as well.");
}

/** A merge buys each denomination at most once, and so at least halves a full request. */
function mergingFeesMax(held: Held[], fee: bigint): bigint {
  const requests = Math.ceil(held.length / (INPUT_NOTES_MAX / 2)) + 1;
  return fee * BigInt(requests * (worth(held).toString(2).length + 1));
}

function beginMerging(purse: Purse, largestFirst: Held[], fee: bigint): Operation {
  const notes = largestFirst.slice(-INPUT_NOTES_MAX);
  return beginChange(purse, { inputs: notes, outputs: fewest(worth(notes), fee) });
}
