// Bugs that are open. Each test ends with what should hold, and passes only while that does not.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Simulation, without } from "./simulation.ts";

test("known bug: a request that was paid offline is paid again after a restore", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  const request = stall.wallet.request({ amount: 16n });
  ada.network = without(/./);
  await world.run(stall.wallet.receive((await world.run(ada.wallet.pay(request))).token!));
  const heir = await world.device(await ada.wallet.words());
  await world.run(heir.wallet.resume());
  const again = await world.run(heir.wallet.pay(request)).catch((error) => error);
  stillFails(() => assert.equal(again.code, 731));
});

test("known bug: an overtaken device doubts a token that was collected before", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await world.member(1000n), await world.member()];
  const payment = await world.run(ada.wallet.send(16n));
  await world.run(bo.wallet.receive(payment.token!));
  await world.run((await world.device(await ada.wallet.words())).wallet.resume());
  await world.run(ada.wallet.checkOvertaken());
  const { status } = await ada.wallet.finish(payment);
  stillFails(() => assert.equal(status, "done"));
});

test("known bug: data that is put back shows what its original has paid offline", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await world.member(1000n), await world.member()];
  const backup = await world.copyOf(ada);
  ada.network = without(/./);
  await world.run(bo.wallet.receive((await world.run(ada.wallet.send(16n))).token!));
  await world.run(backup.wallet.checkOvertaken());
  const shown = await backup.spendable();
  stillFails(() => assert.equal(shown, 984n));
});

function stillFails(check: () => void): void {
  assert.throws(check, assert.AssertionError, "it is mended: make this an ordinary test");
}
