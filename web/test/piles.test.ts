// At a mint with a fee nothing is merged unasked, so a till's notes pile up.

import assert from "node:assert/strict";
import { test } from "node:test";
import { random32 } from "../core/protocol/borsh.ts";
import { Simulation } from "./simulation.ts";

test("a payment merges as many notes as it takes, and keeps to its quote", async (t) => {
  const world = new Simulation(t, { noteFee: 1n });
  const [till, supplier] = [await world.member(1000n), await world.member()];
  const purse = await till.purse();
  const sale = () => ({ ...purse.notes[0]!, denomination: 8, serial: random32() });
  await till.disk.write(() => ({ ...purse, notes: Array.from({ length: 8400 }, sale) }));
  const [amount, { address }] = [8300n * 256n, await supplier.wallet.overview()];
  const { fee, spendable } = await till.wallet.quote("lock", amount);
  const paid = await world.run(till.wallet.lock(amount, address, undefined, fee));
  assert.deepEqual([paid.progress, await till.spendable()], ["done", spendable]);
});
