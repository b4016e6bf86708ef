// A copy of a wallet pays while the mint answers, but slowly.

import assert from "node:assert/strict";
import { test } from "node:test";
import { NOTICES_WAIT_MS, TIMEOUT_MS } from "../core/limits.ts";
import { Simulation, SOUND, without, type Device } from "./simulation.ts";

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
  await assert.rejects(world.run(copy.wallet.send(1000n)), { code: 712 });
});

test("a copy hands out no spent note when the mint comes back slowly from an outage", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await world.member(1000n), await world.member()];
  const copy = await world.copyOf(ada);
  ada.network = copy.network = without(/./);
  await world.run(bo.wallet.receive((await world.run(ada.wallet.send(16n))).token!));
  await world.run((await copy.start()).wallet.resume());

  copy.network = async (call) => {
    await new Promise((resolve) => setTimeout(resolve, NOTICES_WAIT_MS + 1000));
    return SOUND(call);
  };
  await assert.rejects(world.run(copy.wallet.send(1000n)), { code: 712 });
});

test("a payment waits for a silent mint each time, and not for gateways that cannot be reached", async (t) => {
  const world = new Simulation(t);
  const ada = await world.member(1000n);
  const waitOf = async ({ wallet }: Device) => {
    const began = Date.now();
    assert((await world.run(wallet.send(1n))).isUnchecked);
    return Date.now() - began;
  };
  ada.network = () => Promise.reject(new TypeError("no route"));
  assert((await waitOf(await ada.start())) < NOTICES_WAIT_MS + 1000);
  ada.network = without(/./);
  const isOneTimeout = (ms: number) => assert(ms >= TIMEOUT_MS && ms < TIMEOUT_MS + 1000, `${ms}`);
  isOneTimeout(await waitOf(await ada.start()));
  await world.run(ada.wallet.resume());
  isOneTimeout(await waitOf(ada));
});
