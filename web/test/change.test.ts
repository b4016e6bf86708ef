import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import {
  CHANGE_ROUNDS_MAX,
  INPUT_NOTES_MAX,
  RESTORE_GAP_TAGS,
  TOKEN_NOTES_MAX,
} from "../core/limits.ts";
import { worth } from "../core/protocol/notes.ts";
import { atLeast, fewest, firstTooLarge, upTo } from "../core/wallet/plan/change.ts";
import {
  areScarce,
  markFiled,
  startOf,
  takeContested,
  takeOwn,
} from "../core/wallet/operations/counters.ts";
import { changeFor, choose } from "../core/wallet/operations/gather.ts";
import { outputsFor, toTidy } from "../core/wallet/plan/choose.ts";
import type { Held, Purse } from "../core/wallet/store/purse.ts";

const notes = (denominations: number[]) => denominations.map((denomination) => ({ denomination }));

test("outputs always leave a fee that the mint allows, and fit in a request", () => {
  assert.deepEqual(fewest(97n, 3n), [3, 4, 6]);
  for (const fee of [0n, 1n, 3n, 1000n]) {
    for (const budget of [...Array(1100).keys(), 123_456_789, 2 ** 45 - 1, 2 ** 46].map(BigInt)) {
      const outputs = outputsFor(budget, fee, notes([0, 2, 2]));
      const overpaid = budget - worth(notes(outputs)) - fee * BigInt(outputs.length);
      assert(overpaid >= 0n && overpaid <= fee && outputs.length <= 256, `${budget} at ${fee}`);
    }
  }
});

test("a stock costs at most 1% of its budget more than the fewest notes would", () => {
  for (const fee of [1n, 2n, 10n, 1000n]) {
    for (const budget of [
      1034n,
      ...Array.from({ length: 600 }, (_, i) => BigInt(i * i) * fee + 7n),
    ]) {
      const cost = worth(notes(fewest(budget, fee))) - worth(notes(outputsFor(budget, fee, [])));
      assert(100n * cost <= budget, `${cost} of ${budget} at ${fee}`);
    }
  }
});

test("a fresh deposit pays any three prices of up to a sixth of it", () => {
  for (let seed = 1; seed < 500; seed++) {
    let held = notes(outputsFor(6000n, 0n, []));
    for (const price of [7919, 104_729, 1_299_709].map((step) =>
      BigInt(1 + ((seed * step) % 1000)),
    )) {
      const paid = upTo(held, price);
      assert.equal(worth(paid), price);
      held = held.filter((note) => !paid.includes(note));
    }
  }
});

test("a payment that the wallet cannot afford is refused before any fee is paid", () => {
  const piles = [[], [3], [0, 0], [5, 2], [9]].flatMap((few) =>
    [0, 1, 127, 129, 300].flatMap((count) =>
      [0, 2, 4].map((it) => [...few, ...Array(count).fill(it)]),
    ),
  );
  for (const [pile, fee] of piles.flatMap((it) => [1n, 2n, 10n].map((fee) => [it, fee] as const))) {
    const whole = worth(notes(pile));
    for (let spare = 0n; spare < whole; spare += 1n + spare / 8n) {
      for (const countMax of [INPUT_NOTES_MAX, TOKEN_NOTES_MAX]) {
        const purse = { notes: notes(pile), operations: [] } as unknown as Purse;
        const need = { amount: whole - spare, isExact: true, countMax };
        for (let round = 0; !choose(purse.notes, need); assert(++round < CHANGE_ROUNDS_MAX)) {
          try {
            const { wanted } = changeFor(purse, need, fee);
            purse.notes.push(...(notes(wanted!) as Held[]));
          } catch {
            assert.equal(round, 0, `${need.amount} of ${whole} in ${pile.length} notes at ${fee}`);
            break;
          }
        }
      }
    }
  }
});

test("choosing notes", () => {
  assert.deepEqual(atLeast(notes([0, 3, 5]), 6n), notes([3]));
  assert.deepEqual(atLeast(notes([0, 3, 5]), 33n), notes([5, 0]));
  assert.equal(atLeast(notes([0, 3, 5]), 42n), undefined);
  assert.deepEqual(firstTooLarge(notes([0, 0, 1, 3])), { denomination: 3 });
  assert.equal(firstTooLarge(notes([0, 0, 0, 2])), undefined);
});

test("of its denomination the oldest note is paid last, since the mint is asked about it", () => {
  const held = notes([0, 0, 0, 3, 3]).map((note, age) => ({ ...note, age }));
  for (const amount of [1n, 8n, 9n, 17n])
    assert(!atLeast(held, amount)!.includes(held[0]!), `${amount}`);
});

test("tidying comes to an end, with few notes that pay any price", () => {
  let held = notes(Array.from({ length: 1000 }, (_, i) => fewest(BigInt(i * 7919))).flat());
  const before = worth(held);
  for (let rounds = 0, some; (some = toTidy(held)); assert(++rounds < 200)) {
    const gone = new Set(some.inputs);
    held = held.filter((note) => !gone.has(note));
    held.push(...notes(some.outputs));
  }
  assert.deepEqual([worth(held), firstTooLarge(held)], [before, undefined]);
  // Beyond a stock of three, only what is left over from lots of four, and too few lots to merge.
  const count = (exponent: number) => held.filter((it) => it.denomination === exponent).length;
  const beyond = Array.from({ length: 40 }, (_, exponent) => Math.max(count(exponent) - 3, 0));
  const leftOver = beyond.reduce((sum, notes) => sum + (notes % 4), 0);
  assert(held.length - leftOver < 3 * 32 + 64);
  assert(held.length <= 190);
});

test("no counter runs further past the last one filed than a restore looks", () => {
  const furthest = (take: typeof takeOwn, filed: number) => {
    const counters = startOf(0);
    markFiled(counters, filed);
    return Math.max(...Array.from({ length: 200 }, () => take(counters))) - filed;
  };
  for (let filed = 0; filed < 64; filed++) {
    assert.equal(furthest(takeContested, filed), 1 + 64);
    assert(furthest(takeOwn, filed) <= RESTORE_GAP_TAGS);
  }
});

test("counters are taken as the vectors say", () => {
  const vectors = readFileSync("../docs/wallet-vectors.txt", "utf8");
  const lines = vectors.split("\n").filter((line) => line.startsWith("counters "));
  assert(lines.length > 0);
  let counters = startOf(0);
  for (const line of lines) {
    const [, verb, first, second] = line.split(" ");
    const take = () => (verb === "own" ? takeOwn(counters) : takeContested(counters));
    if (verb === "begin") counters = startOf(Number(first) / 2 ** 32);
    else if (verb === "record") markFiled(counters, Number(first));
    else if (verb === "scarce") assert.equal(String(areScarce(counters)), first, line);
    else assert.equal(Array.from({ length: Number(first) }, take).at(-1), Number(second), line);
  }
});
