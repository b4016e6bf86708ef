// What a payment costs that its shop refuses.

import assert from "node:assert/strict";
import { test } from "node:test";
import { json } from "./memory-mint.ts";
import { Simulation, SOUND } from "./simulation.ts";

const PAY = "shop/pay";

test("a payment that the shop refuses costs no more than its `feeMax`", async (t) => {
  const world = new Simulation(t, { noteFee: 1n });
  const [ada, shop] = [await world.member(10_000n), await world.member()];
  const request = shop.wallet.request({ amount: 9216n, deliverTo: `https://${PAY}` });
  ada.network = async (call) => {
    if (call.url !== PAY) return SOUND(call);
    const body = JSON.parse(call.body as string);
    return json((await shop.wallet.takeDelivery(body, () => false)).answer);
  };
  const [before, { fee }] = [await ada.spendable(), await ada.wallet.quoteRequest(request)];
  const payment = await world.run(ada.wallet.pay(request, undefined, undefined, fee));
  assert.equal(payment.progress, "failed");
  assert(before - (await ada.spendable()) <= fee);
});
