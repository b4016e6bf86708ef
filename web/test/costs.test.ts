// Fees are told before they are taken, and a payment is short or says what can be paid.

import assert from "node:assert/strict";
import { test } from "node:test";
import { isWorthShowing, wordingOf } from "../app/outcomes.ts";
import type { Quote, Started } from "../core/index.ts";
import { TokenText } from "../core/protocol/text.ts";
import { Simulation, SOUND, without, type Device } from "./simulation.ts";

for (const noteFee of [1n, 7n]) {
  test(`every quote comes true with a fee of ${noteFee}`, async (t) => {
    const world = new Simulation(t, { noteFee, seed: Number(process.env["SEED"] ?? 1) });
    const [ada, bo] = [await world.member(50_000n), await world.member(3000n)];
    const { address } = await bo.wallet.overview();
    await world.run(ada.wallet.faucet(50_000n));
    const holds = async (device: Device, quoting: Promise<Quote>, act: () => Promise<Started>) => {
      const fees = async () =>
        (await device.purse()).operations.reduce((sum, it) => sum + it.fee, 0n);
      const [{ fee, spendable, saving = 0n }, before] = [await world.run(quoting), await fees()];
      const operation = await world.run(act());
      assert.deepEqual(
        [(await fees()) - before, await device.spendable()],
        [fee - saving, spendable + saving],
      );
      return operation;
    };
    for (let round = 0; round < 6; round++) {
      const [{ wallet }, amount] = [ada, BigInt(20 + world.below(2000))];
      await holds(ada, wallet.quote("redeem", amount), () => wallet.redeem(amount));
      await holds(ada, wallet.quote("deposit", amount), () => wallet.deposit(amount));
      const send = () => holds(ada, wallet.quote("send", amount), () => wallet.send(amount));
      const lock = () =>
        holds(ada, wallet.quote("lock", amount), () => wallet.lock(amount, address));
      for (const { token } of [await send(), await lock()]) {
        const before = await bo.spendable();
        const got = await holds(bo, bo.wallet.quoteToken(token!), () => bo.wallet.receive(token!));
        assert.equal(wordingOf(got).change, (await bo.spendable()) - before);
      }
      const payment = await send();
      await holds(ada, wallet.quoteReissue(payment), () => wallet.takeBack(payment));
    }
    await holds(bo, bo.wallet.quoteReissue(), () => bo.wallet.restore());
  });
}

test("a restore takes no fee that the member has not agreed to", async (t) => {
  const world = new Simulation(t, { noteFee: 2n });
  const phone = await world.member(1000n);
  const heir = await world.device(await phone.wallet.words());
  const offer = await world.run(heir.wallet.restore([], 0n));
  await world.run(heir.wallet.resume());
  assert.deepEqual([offer.status, world.mint.records.size], ["offered", 1]);
  const { fee } = await heir.wallet.quoteReissue(offer);
  await world.run(heir.wallet.approve(offer));
  assert.equal(await heir.spendable(), (await phone.spendable()) - fee);
});

test("an offer that is taken up late leaves nothing on the old phone", async (t) => {
  const world = new Simulation(t, { noteFee: 2n });
  const phone = await world.member(1000n);
  const heir = await world.device(await phone.wallet.words());
  const offer = await world.run(heir.wallet.restore([], 0n));
  const { address } = await heir.wallet.overview();
  await world.run(phone.wallet.redeem(300n));
  await world.run(phone.wallet.faucet(50_000n));
  await world.run(phone.wallet.deposit(50_000n));
  const held = await phone.spendable();

  // The fee has grown, so the member is asked again.
  const second = await world.run(heir.wallet.approve(offer));
  assert.deepEqual([second.status, second.amount], ["offered", held]);
  const { fee } = await world.run(heir.wallet.approve(second));
  await world.run(phone.wallet.checkOvertaken());
  assert.deepEqual([await heir.spendable(), await phone.spendable()], [held - fee, 0n]);
  const after = await heir.wallet.overview();
  const lines = after.operations.filter(isWorthShowing).map((it) => wordingOf(it).change);
  assert.deepEqual([lines, after.address], [[held - fee], address]);
});

test("a restore pays out what is too little for a new note", async (t) => {
  const world = new Simulation(t, { noteFee: 40n });
  const { wallet } = await world.member(112n);
  const { fee } = await world.run(wallet.restore());
  assert.deepEqual([fee, await world.run(wallet.reserveBalance())], [0n, 32n]);
});

test("a till's takings make a short token online, and a long one offline", async (t) => {
  const world = new Simulation(t);
  const till = await world.member();
  await world.run(till.wallet.faucet(45n * 95n));
  for (let sale = 0; sale < 45; sale++) await world.run(till.wallet.deposit(95n));
  const offline = await world.copyOf(till);
  offline.network = without(/./);
  const length = async ({ wallet }: Device) =>
    TokenText.parse((await world.run(wallet.send(45n * 95n))).token!).notes.length;
  assert((await length(offline)) > 256);
  assert.equal(await length(till), 6);
});

test("a wallet with no exact change and no network names the nearest amounts", async (t) => {
  const world = new Simulation(t, { noteFee: 1n });
  const ada = await world.member(85n);
  ada.network = without(/./);
  assert.equal((await ada.wallet.overview()).offlineReach, 1n);
  await assert.rejects(world.run(ada.wallet.send(30n)), { code: 713, message: /pay 17 or 64 now/ });
  ada.network = SOUND;
  assert.equal((await world.run(ada.wallet.send(30n))).amount, 30n);
});
