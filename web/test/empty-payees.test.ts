// A payee with no note takes a token and its request's tag in one request, which its copies and its words find.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Simulation, SOUND, UNANSWERED } from "./simulation.ts";

async function emptyShop(t: TestContext, requests: number) {
  const world = new Simulation(t);
  const [ada, shop] = [await world.member(1000n), await world.member()];
  const backup = await world.copyOf(shop);
  const ask = () => shop.wallet.request({ amount: 100n, deliverTo: "https://shop.example/pay" });
  const [asked, sales] = [Array.from({ length: requests }, ask), [] as object[]];
  for (let i = 0; i < 2; i++) {
    const { token } = await world.run(ada.wallet.send(100n));
    sales.push({ request: asked[i % requests], token });
  }
  const deliver = async ({ wallet }: typeof shop, sale: number) =>
    (await world.run(wallet.takeDelivery(sales[sale]))).answer.status;
  return { world, shop, backup, sales, deliver };
}

test("before an empty shop has its answer, its backup calls that token paid and another late", async (t) => {
  const { shop, backup, deliver } = await emptyShop(t, 1);
  shop.network = UNANSWERED;
  assert.equal(await deliver(shop, 0), "pending");
  assert.deepEqual([await deliver(backup, 1), await deliver(backup, 0)], ["late", "paid"]);
  shop.network = SOUND;
  assert.equal(await deliver(shop, 0), "paid");
  assert.deepEqual([await shop.spendable(), await backup.spendable()], [100n, 0n]);
});

test("once an empty payee's request is ordered, the payer's other device does not pay again", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  const request = stall.wallet.request({ amount: 16n });
  const { token } = await world.run(ada.wallet.pay(request, undefined, false));
  stall.network = UNANSWERED;
  await world.run(stall.wallet.receive(token!));
  const heir = await world.device(await ada.wallet.words());
  await world.run(heir.wallet.resume());
  await assert.rejects(world.run(heir.wallet.pay(request)), { code: 731 });
});

for (const [requests, answers] of [
  [1, ["late", "paid"]],
  [2, ["paid", "paid"]],
] as const)
  test(`two empty copies of a shop take one token for each of ${requests} requests at once`, async (t) => {
    const { world, shop, backup, sales } = await emptyShop(t, requests);
    const taking = [shop, backup].map(({ wallet }, i) => wallet.takeDelivery(sales[i]));
    const taken = await world.run(Promise.all(taking));
    assert.deepEqual(taken.map(({ answer }) => answer.status).sort(), answers);
    const heir = await world.device(await shop.wallet.words());
    assert.equal((await world.run(heir.wallet.restore())).amount, 100n * BigInt(requests));
  });
