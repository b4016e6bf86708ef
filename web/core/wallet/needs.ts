// Getting the notes that a payment needs: choosing them, or else the reissue that comes nearer.

import { Code, Problem } from "../errors.ts";
import { CHANGE_ROUNDS_MAX, INPUT_NOTES_MAX } from "../limits.ts";
import { worth } from "../protocol/notes.ts";
import { atLeast, fewest, upTo, type Coin } from "./change.ts";
import { coins, split, without, type Plan } from "./plan.ts";
import { balanceOf, begin, withdraw, type Held, type Operation, type Purse } from "./purse.ts";

export interface Need {
  amount: bigint;
  isExact: boolean;
  /** The exact notes would show which ones have run out, so it takes a few large ones. */
  isDiscreet?: boolean;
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

export function choose<T extends Coin>(
  held: T[],
  { amount, isExact, isDiscreet, countMax }: Need,
): T[] | undefined {
  const below = upTo(held, amount);
  const choices = [
    worth(below) === amount && !isDiscreet ? below : undefined,
    isExact ? undefined : atLeast(held, amount),
  ];
  return choices.find((notes) => notes && notes.length <= countMax);
}

/**
 * Begins a reissue that breaks a large note, or merges small ones. It may be the first of several, so
 * all are played through first. Or else the wallet could pay for one, and then lack that very fee.
 */
export function changeFor(purse: Purse, need: Need, fee: bigint): Operation {
  if (worth(purse.notes) < need.amount) throw notEnough(purse);
  let held: Coin[] = purse.notes;
  for (let round = 1; !choose(held, need); round++) {
    const plan = nextPlan(held, need, fee);
    if (!plan || (fee > 0n && round >= CHANGE_ROUNDS_MAX - 1)) throw noneLeftForFee();
    if (fee === 0n) break;
    held = [...without(held, plan.inputs), ...coins(plan.outputs)];
  }
  return beginChange(purse, nextPlan(purse.notes, need, fee)!);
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

function nextPlan<T extends Coin>(held: T[], need: Need, fee: bigint): Plan<T> | undefined {
  const { amount, countMax } = need;
  const merge = (largestFirst: T[]) => {
    const inputs = largestFirst.slice(-INPUT_NOTES_MAX);
    return { inputs, outputs: fewest(worth(inputs), fee) };
  };
  if (worth(held) < amount) return undefined;
  const below = upTo(held, amount);
  if (below.length >= countMax) return merge(below);

  // It is cheapest to buy only what is missing. But the other notes may not cover its fees.
  for (const [missing, from] of [
    [amount - worth(below), without(held, below)],
    [amount, held],
  ] as const) {
    const plan = missing > 0n ? split(from, missing, amount, fee) : undefined;
    if (plan) return plan.inputs.length > INPUT_NOTES_MAX ? merge(plan.inputs) : plan;
  }
  return undefined;
}
