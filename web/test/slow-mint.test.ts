// A copy of a wallet pays while the mint answers, but slowly.

import assert from "node:assert/strict";
import { test } from "node:test";
import { NOTICES_WAIT_MS } from "../core/limits.ts";
import { fails } from "./known-bug.ts";
import { Simulation, SOUND, without } from "./simulation.ts";

test("a copy hands out no spent note while the mint is slow", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await world.member(1000n), await world.member()];
  const [quick, copy] = [await world.copyOf(ada), await world.copyOf(ada)];
  ada.network = without(/./);
  await world.run(bo.wallet.receive((await world.run(ada.wallet.send(16n))).token!));
  await assert.rejects(world.run(quick.wallet.send(1000n)), { code: 712 });

  copy.network = async (call) => {
    await new Promise((resolve) => setTimeout(resolve, NOTICES_WAIT_MS + 1000));
    return SOUND(call);
  };
  const isRefused = () => assert.rejects(world.run(copy.wallet.send(1000n)), { code: 712 });
  await fails(1323, "Missing expected rejection", isRefused)(t);
});
