// A payout account that has no hint at the reserve gets one.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Simulation, SOUND, without } from "./simulation.ts";

test("a hint that a redemption has not left is left when the accounts are next read", async (t) => {
  const world = new Simulation(t);
  const ada = await world.member(100n);
  ada.network = without(/hints/);
  assert.equal((await world.run(ada.wallet.redeem(30n))).status, "done");
  const hinted: string[] = [];
  ada.network = (call) => {
    if (call.url.endsWith("/hints")) hinted.push(JSON.parse(call.body as string).statement.account);
    return SOUND(call);
  };
  for (let times = 0; times < 2; times++) await world.run(ada.wallet.reserveAccounts());
  assert.deepEqual(hinted, [(await ada.purse()).accounts[0]!.account]);
});
