// Bugs that are open. Each test ends with what should hold, and passes only while that does not.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Simulation, UNANSWERED } from "./simulation.ts";
import { stillFails } from "./still-fails.ts";

test("known bug: a payee with no note keeps a second payment that comes between its two requests", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  const request = stall.wallet.request({ amount: 16n });
  const { token } = await world.run(ada.wallet.pay(request, undefined, false));
  stall.network = UNANSWERED;
  await world.run(stall.wallet.receive(token!));
  const heir = await world.device(await ada.wallet.words());
  await world.run(heir.wallet.resume());
  const again = await world.run(heir.wallet.pay(request)).catch((error) => error);
  stillFails(() => assert.equal(again.code, 731));
});
