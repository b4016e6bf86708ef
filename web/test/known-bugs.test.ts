// Bugs that are open. Each test ends with what should hold, and passes only while that does not.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Simulation, SOUND, without } from "./simulation.ts";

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

test("known bug: a locked token costs more than its quote once its padding is spent", async (t) => {
  const world = new Simulation(t, { noteFee: 2n });
  const [ada, bo] = [await world.member(1000n), await world.member(5000n)];
  const { token } = await world.run(bo.wallet.lock(323n, (await ada.wallet.overview()).address));
  const quote = await world.run(ada.wallet.quoteToken(token!));
  ada.network = without(/./);
  const sale = await world.run(ada.wallet.accept(token!));
  await world.run(ada.wallet.send(await ada.spendable()));
  ada.network = SOUND;
  const { status, fee } = await world.run(ada.wallet.finish(sale));
  assert.equal(status, "done");
  stillFails(() => assert(fee <= quote.fee));
});

test("known bug: a request that is made just after another process's restore is late", async (t) => {
  const world = new Simulation(t);
  const [ada, shop] = [await world.member(1000n), await world.member()];
  await world.run((await shop.newTab()).restore());
  const buy = async () => {
    const request = shop.wallet.request({ amount: 16n, deliverTo: "https://shop/pay" });
    const { token } = await world.run(ada.wallet.send(16n));
    return (await world.run(shop.wallet.takeDelivery({ request, token }))).answer.status;
  };
  const [first, second] = [await buy(), await buy()];
  assert.equal(second, "paid");
  stillFails(() => assert.equal(first, "paid"));
});

test("known bug: a restore's offer outlives its money", async (t) => {
  const world = new Simulation(t, { noteFee: 2n });
  const ada = await world.member(1000n);
  const offer = await world.run(ada.wallet.restore([], 0n));
  await world.run(ada.wallet.redeem(await ada.spendable()));
  assert.deepEqual([offer.status, await ada.spendable()], ["offered", 0n]);
  const offers = (await ada.wallet.history()).filter(({ status }) => status === "offered");
  stillFails(() => assert.deepEqual(offers, []));
});

test("known bug: online sends at a fee leave no change for paying offline", async (t) => {
  const world = new Simulation(t, { noteFee: 1n });
  const ada = await world.member(100_000n);
  for (const amount of [1829n, 888n, 1652n, 1923n, 961n, 182n, 630n, 1147n])
    await world.run(ada.wallet.send(amount));
  await world.run(ada.wallet.resume());
  const { offlineReach } = await ada.wallet.overview();
  stillFails(() => assert(offlineReach >= 100n));
});

function stillFails(check: () => void): void {
  assert.throws(check, assert.AssertionError, "it is mended: make this an ordinary test");
}
