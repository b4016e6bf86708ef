// Many payments at once, from one wallet.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Simulation } from "./simulation.ts";

for (const [kind, noteFee] of [
  ["send", 0n],
  ["send", 1n],
  ["lock", 0n],
] as const) {
  test(`20 calls of ${kind} share their change, at a fee of ${noteFee}`, async (t) => {
    const world = new Simulation(t, { noteFee });
    const [payer, payee] = [await world.member(100_000n), await world.member()];
    const { wallet } = payer;
    const { address } = await payee.wallet.overview();
    const pay = () => (kind === "send" ? wallet.send(65n) : wallet.lock(65n, address));
    const payments = await world.run(Promise.all(Array.from({ length: 20 }, pay)));
    const history = await wallet.history();
    assert(history.filter((it) => it.kind === "change").length <= 2);
    const fees = history.reduce((sum, { fee }) => sum + fee, 0n);
    assert.equal(await payer.spendable(), 100_000n - 20n * 65n - fees);
    for (const { token } of payments) {
      const { status, amount, lost } = await world.run(payee.wallet.receive(token!));
      assert.deepEqual([status, amount, lost], ["done", 65n, 0n]);
    }
  });
}
