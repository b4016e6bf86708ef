// A restore ends, however long the wallet's past is and however few calls a gateway lets through.

import assert from "node:assert/strict";
import { test } from "node:test";
import { rejection, SILENCE, Simulation, SOUND, type Device } from "./simulation.ts";

const isRead = (url: string) => /(find|check|recall|collect)$/.test(url);

/** The words of a member with 1,000 who has locked so many wages of 1. */
async function employer(world: Simulation, count: number, payee?: Device): Promise<string> {
  const [{ wallet }, to] = [await world.member(1000n), payee ?? (await world.member())];
  const { address } = await to.wallet.overview();
  for (let i = 0; i < count; i++) {
    const { token } = await world.run(wallet.lock(1n, address));
    if (payee) await world.run(payee.wallet.receive(token!));
  }
  return wallet.words();
}

async function assertRestored(heir: Device, wages: number): Promise<void> {
  const locks = (await heir.wallet.history({ count: 1000 })).filter((it) => it.kind === "lock");
  assert.deepEqual([await heir.spendable(), locks.length], [1000n - BigInt(wages), wages]);
}

test("a restore waits out a rate limit", async (t) => {
  const world = new Simulation(t);
  const heir = await world.device(await employer(world, 60));
  let nextMs = 0;
  heir.network = async (call) => {
    if (!isRead(call.url)) return SOUND(call);
    if (Date.now() < nextMs) return rejection(301, 500);
    nextMs = Date.now() + 1000;
    return SOUND(call);
  };
  await world.run(heir.wallet.resume());
  await assertRestored(heir, 60);
});

test("a restore that is cut short again and again goes on where it was", async (t) => {
  const world = new Simulation(t);
  const heir = await world.device(await employer(world, 80));
  for (let tries = 0; tries < 6 && (await heir.wallet.overview()).isRestoring; tries++) {
    let left = 60;
    heir.network = (call) => (isRead(call.url) && left-- <= 0 ? SILENCE : SOUND(call));
    await world.run((await heir.start()).wallet.resume());
  }
  await assertRestored(heir, 80);
  assert(!("searched" in (await heir.purse())));
});

test("a restore asks about all claimed locks in one call", async (t) => {
  const world = new Simulation(t);
  const heir = await world.device(await employer(world, 40, await world.member()));
  let checks = 0;
  heir.network = (call) => ((checks += +call.url.endsWith("check")), SOUND(call));
  await world.run(heir.wallet.resume());
  await assertRestored(heir, 40);
  assert(checks < 20, `${checks} checks`);
});

test("what a search has read counts for nothing after a loss", async (t) => {
  const world = new Simulation(t);
  const { wallet } = await world.member(1000n);
  const [heir, goBack] = [await world.device(await wallet.words()), world.mint.backUpLedger()];
  await world.run(wallet.redeem(7n));
  let left = 18;
  heir.network = (call) => (isRead(call.url) && left-- <= 0 ? SILENCE : SOUND(call));
  await world.run(heir.wallet.resume());
  assert("searched" in (await heir.purse()));
  goBack();
  heir.network = SOUND;
  await world.run(heir.wallet.resume());
  await assertRestored(heir, 0);
});
