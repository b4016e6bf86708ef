// The badge of a sale in parts is the whole sale's.

import assert from "node:assert/strict";
import { test } from "node:test";
import { wordingAmong } from "../app/outcomes.ts";
import { restId } from "../app/sales.ts";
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
