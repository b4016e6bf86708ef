// Bugs that are open. Each test ends with what should hold, and passes only while that does not.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Simulation } from "./simulation.ts";
import { stillFails } from "./still-fails.ts";

test("known bug: the words do not restore a final payment that was never reissued", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(100n), await world.member()];
  const { token } = await world.run(ada.wallet.pay(stall.wallet.request({ amount: 16n })));
  assert.equal((await stall.wallet.accept(token!)).isFinal, true);
  const heir = await world.device(await stall.wallet.words());
  const { amount } = await world.run(heir.wallet.restore());
  await world.run(heir.wallet.recover(token!));
  assert.equal(await heir.spendable(), 16n);
  stillFails(() => assert.equal(amount, 16n));
});
