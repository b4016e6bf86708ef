// At an overdrawn mint a token's notes join the balance, and whoever has the token can still spend them.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { wordingOf } from "../app/outcomes.ts";
import { Simulation, type Device } from "./simulation.ts";

test("no other device is blamed for what a payer takes back", async (t) => {
  const { world, phone, spendToken } = await withRefusedToken(t, 0n);
  await spendToken();
  await world.run(phone.wallet.checkOvertaken());
  assert.deepEqual([await losses(phone), await phone.spendable()], [[[false, -30n]], 0n]);
});

test("nor for what a payee spends of a payment that was not taken back", async (t) => {
  const world = new Simulation(t);
  const [phone, payee] = [await world.member(30n), await world.member()];
  const payment = await world.run(phone.wallet.send(30n));
  Object.assign(world.mint, { isClosed: true, left: 0n });
  assert.equal((await world.run(phone.wallet.takeBack(payment))).problem?.code, 204);
  Object.assign(world.mint, { left: 30n });
  await world.run(payee.wallet.receive(payment.token!));
  await world.run(phone.wallet.checkOvertaken());
  assert.deepEqual([await losses(phone), await phone.spendable()], [[[false, -30n]], 0n]);
});

test("nor when a redemption meets those notes, even after a restore", async (t) => {
  const { world, phone, spendToken } = await withRefusedToken(t, 1n);
  await world.run(phone.wallet.restore());
  await spendToken();
  const ended = await world.run(phone.wallet.redeem(31n));
  assert.deepEqual([ended.problem?.code, await phone.spendable()], [201, 1n]);
  assert.doesNotMatch(wordingOf(ended).explanation, BLAME);
});

test("a second device is blamed for just what it has taken", async (t) => {
  const { world, phone, spendToken } = await withRefusedToken(t, 1n);
  const words = await phone.wallet.words();
  const [laptop, thief] = [await world.device(words), await world.device(words)];
  await world.run(laptop.wallet.resume());
  await spendToken();
  Object.assign(world.mint, { left: 1n });
  await world.run(thief.wallet.resume());

  const twin = await world.copyOf(phone);
  await assert.rejects(world.run(twin.wallet.redeem(31n)), { code: 712 });
  await world.run(phone.wallet.checkOvertaken());
  assert.deepEqual(await losses(phone), [
    [false, -30n],
    [true, -1n],
  ]);
  // What a restore has found was in no token, although it was not reissued either.
  await world.run(laptop.wallet.checkOvertaken());
  assert.deepEqual(await losses(laptop), [[true, -1n]]);
});

const BLAME = /another device|your words/i;

/** A member with `own`, and the notes of a token for 30 that the mint had no money for. */
async function withRefusedToken(t: TestContext, own: bigint) {
  const world = new Simulation(t);
  const [phone, payer] = [await world.member(own), await world.member(100n)];
  const payment = await world.run(payer.wallet.send(30n));
  Object.assign(world.mint, { isClosed: true, left: 0n });
  assert.equal((await world.run(phone.wallet.receive(payment.token!))).problem?.code, 204);
  const spendToken = async () => {
    Object.assign(world.mint, { left: 30n });
    assert.equal((await world.run(payer.wallet.takeBack(payment))).status, "takenBack");
  };
  return { world, phone, spendToken };
}

/** Of each line that drops spent notes, whether it blames another device, and what it took. */
async function losses(device: Device): Promise<[boolean, bigint][]> {
  const lines = (await device.purse()).operations.filter(
    ({ kind }) => kind === "overtaken" || kind === "gone",
  );
  return lines.map(wordingOf).map((it) => [BLAME.test(it.title + it.explanation), it.change]);
}
