// The badge of a sale in parts is the whole sale's.

import assert from "node:assert/strict";
import { test } from "node:test";
import { wordingAmong } from "../app/outcomes.ts";
import { missingOf, restId } from "../app/sales.ts";
import { Simulation } from "./simulation.ts";

for (const isFirstLocked of [false, true])
  test(`a rest that comes twice ${isFirstLocked ? "completes a final" : "hides no open"} first part`, async (t) => {
    const world = new Simulation(t);
    const [ada, { wallet: till }] = [await world.member(2000n), await world.member()];
    const paying = isFirstLocked
      ? ada.wallet.pay(till.request({ amount: 900n }))
      : ada.wallet.send(900n);
    const whole = till.request({ amount: 1000n });
    const restOf = (await till.accept((await world.run(paying)).token!, whole)).asked!;
    const rest = till.request({ amount: 100n, id: restId(restOf), restOf });
    await till.accept((await world.run(ada.wallet.send(100n))).token!, rest);
    const last = await till.accept((await world.run(ada.wallet.pay(rest))).token!, rest);
    const { badge } = wordingAmong(await till.history(), last);
    assert.equal(badge, isFirstLocked ? "Paid" : "Not final");
  });

for (const isTakenBack of [false, true])
  test(`a recovered rest shows its sale, whose first part ${isTakenBack ? "was taken back" : "is final"}`, async (t) => {
    const world = new Simulation(t);
    const [ada, stall] = [await world.member(2000n), await world.member()];
    const first = await world.run(ada.wallet.send(900n));
    const { asked } = await stall.wallet.accept(
      first.token!,
      stall.wallet.request({ amount: 1000n }),
    );
    const rest = stall.wallet.request({ amount: 100n, id: restId(asked!), restOf: asked! });
    const { token } = await world.run(ada.wallet.pay(rest));
    if (isTakenBack) await world.run(ada.wallet.takeBack(first));
    const { wallet } = await stall.start();
    await world.run(wallet.resume());
    const [last, history] = [await world.run(wallet.recover(token!)), await wallet.history()];
    const shown = [wordingAmong(history, last).badge, missingOf(last, history)];
    assert.deepEqual(shown, isTakenBack ? ["900 missing", 900n] : ["Paid", 0n]);
  });

test("a recovered token whose sale is paid already lacks nothing", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await world.member(2000n), await world.member(2000n)];
  const stall = await world.member();
  const first = await world.run(ada.wallet.send(900n));
  const { asked } = await stall.wallet.accept(
    first.token!,
    stall.wallet.request({ amount: 1000n }),
  );
  const rest = stall.wallet.request({ amount: 100n, id: restId(asked!), restOf: asked! });
  const paid = [await world.run(ada.wallet.pay(rest)), await world.run(bo.wallet.pay(rest))];
  const { wallet } = await stall.start();
  await world.run(wallet.resume());
  for (const { token } of paid) {
    const [last, history] = [await world.run(wallet.recover(token!)), await wallet.history()];
    assert.deepEqual([wordingAmong(history, last).badge, missingOf(last, history)], ["Paid", 0n]);
  }
});
