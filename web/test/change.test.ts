import assert from "node:assert/strict";
import { test } from "node:test";
import { worth } from "../core/protocol/notes.ts";
import { atLeast, fewest, firstTooLarge, outputsFor, toTidy, upTo } from "../core/wallet/change.ts";
import { markFiled, takeCounter } from "../core/wallet/counters.ts";
import type { Purse } from "../core/wallet/purse.ts";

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

test("choosing notes", () => {
  assert.deepEqual(atLeast(notes([0, 3, 5]), 6n), notes([3]));
  assert.deepEqual(atLeast(notes([0, 3, 5]), 33n), notes([5, 0]));
  assert.equal(atLeast(notes([0, 3, 5]), 42n), undefined);
  assert.deepEqual(firstTooLarge(notes([0, 0, 1, 3])), { denomination: 3 });
  assert.equal(firstTooLarge(notes([0, 0, 0, 2])), undefined);
});

test("tidying comes to an end, with few notes that pay any price", () => {
  let held = notes(Array.from({ length: 1000 }, (_, i) => fewest(BigInt(i * 7919))).flat());
  const before = worth(held);
  for (let rounds = 0, some; (some = toTidy(held)); assert(++rounds < 200)) {
    const gone = new Set(some);
    held = held.filter((note) => !gone.has(note));
    held.push(...notes(outputsFor(worth(some), 0n, held)));
  }
  assert.deepEqual([worth(held), firstTooLarge(held)], [before, undefined]);
  assert(held.length < 3 * 32 + 64);
});

test("the counter never runs more than 64 past the last one filed", () => {
  const purse = { nextCounter: 0, filedCounter: -1 } as Purse;
  markFiled(purse, 10);
  assert.equal(Math.max(...Array.from({ length: 200 }, () => takeCounter(purse))), 74);
});
