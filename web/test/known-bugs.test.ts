// Bugs that are open. Each test ends with what should hold, and passes only while that does not.

import assert from "node:assert/strict";
import { test } from "node:test";
import { json } from "./memory-mint.ts";
import { Simulation, SOUND, without } from "./simulation.ts";
import { stillFails } from "./still-fails.ts";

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

test("known bug: a lock that is ordered after a takeover pays its request again", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(), await world.member()];
  const heir = await world.device(await ada.wallet.words());
  await world.run(heir.wallet.restore());
  for (const { wallet } of [heir, ada])
    await world.run(wallet.faucet(500n).then(() => wallet.deposit(500n)));
  const request = stall.wallet.request({ amount: 16n });
  ada.network = without(/submit/);
  const late = await world.run(ada.wallet.pay(request));
  assert.equal((await world.run(heir.wallet.pay(request))).progress, "done");
  ada.network = SOUND;
  const { progress } = await world.run(ada.wallet.finish(late));
  stillFails(() => assert.equal(progress, "failed"));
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

test("known bug: a shop that takes a token and denies it leaves the payer nothing", async (t) => {
  const world = new Simulation(t);
  const [ada, shop] = [await world.member(100n), await world.member()];
  ada.network = async (call) => {
    if (call.url !== "shop/pay") return SOUND(call);
    await shop.wallet.takeDelivery(JSON.parse(call.body as string));
    return json({ status: "spent" });
  };
  const request = shop.wallet.request({ amount: 16n, deliverTo: "https://shop/pay" });
  const { progress, proof, lost } = await world.run(ada.wallet.pay(request));
  assert.equal(progress, "inDoubt");
  stillFails(() => assert(proof || lost === 0n));
});

test("known bug: a restore that files no notice, as release 977a911 does, goes unnoticed", async (t) => {
  const world = new Simulation(t);
  const ada = await world.member(100n);
  await world.run((await world.device(await ada.wallet.words())).wallet.resume());
  world.mint.notices.length = 0;
  await world.run(ada.wallet.checkOvertaken());
  const shown = await ada.spendable();
  stillFails(() => assert.equal(shown, 0n));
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

test("known bug: a shop's backup calls a sale spent, behind a tag that its original left free", async (t) => {
  const world = new Simulation(t);
  const [ada, shop] = [await world.member(1000n), await world.member()];
  const [backup, sales] = [await world.copyOf(shop), [] as object[]];
  for (const status of ["spent", "spent", "spent", "paid"]) {
    const payment = await world.run(ada.wallet.send(16n));
    if (status === "spent") await world.run(ada.wallet.takeBack(payment));
    const request = shop.wallet.request({ amount: 16n, deliverTo: "https://shop/pay" });
    sales.push({ request, token: payment.token });
    assert.equal((await world.run(shop.wallet.takeDelivery(sales.at(-1)))).answer.status, status);
  }
  const { answer } = await world.run(backup.wallet.takeDelivery(sales.at(-1)));
  stillFails(() => assert.equal(answer.status, "paid"));
});

test("known bug: a restore leaves out a lost redemption of an earlier release whose change is spent", async (t) => {
  const world = new Simulation(t);
  const ada = await world.member(1000n);
  const loseIt = world.mint.backUpLedger();
  ada.network = without(/payouts/);
  const redemption = await world.run(ada.wallet.redeem(37n));
  await ada.disk.write((purse) => (delete purse!.operations[redemption.number]!.unpaid, purse!));
  loseIt();
  const { token } = await world.run(ada.wallet.send(963n));
  await world.run((await world.member()).wallet.receive(token!));
  ada.network = SOUND;
  await world.run(ada.wallet.restore());
  const spendable = await ada.spendable();
  assert(spendable <= 37n, "it has made money");
  stillFails(() => assert.equal(spendable, 37n));
});

test("known bug: a lost redemption's notes are written off if they came in the lost time", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await world.member(100n), await world.member(50n)];
  const { token } = await world.run(bo.wallet.send(50n));
  const loseBoth = world.mint.backUpLedger();
  await world.run(ada.wallet.receive(token!));
  ada.network = without(/payouts/);
  const redemption = await world.run(ada.wallet.redeem(150n));
  await ada.disk.write((purse) => (delete purse!.operations[redemption.number]!.unpaid, purse!));
  loseBoth();
  ada.network = SOUND;
  await world.run(ada.wallet.restore());
  const [{ lost }, back] = [await world.run(ada.wallet.finish(redemption)), await ada.spendable()];
  assert.equal(back + lost, 150n);
  stillFails(() => assert.equal(back, 150n));
});
