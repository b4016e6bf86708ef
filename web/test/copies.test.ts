// Data that is put back cannot be told from the original. Online it still hands out no spent note.

import assert from "node:assert/strict";
import { test } from "node:test";
import { wordingOf } from "../app/outcomes.ts";
import { Simulation, SOUND, UNANSWERED, without, type Device } from "./simulation.ts";

for (const noteFee of [0n, 3n]) {
  test(`a backup that is put back pays with good notes, at a fee of ${noteFee}`, async (t) => {
    const world = new Simulation(t, { noteFee });
    const [phone, shop] = [await world.member(5000n), await world.member()];
    await world.run(phone.wallet.resume());
    const backup = await world.copyOf(phone);
    // Offline the original makes no request, so only its notes show that it has paid.
    phone.network = without(/./);
    await world.run(shop.wallet.receive((await world.run(phone.wallet.send(16n))).token!));

    const payment = await world.run(backup.wallet.send(16n));
    assert.equal(wordingOf(payment).warning, undefined);
    const { status, lost } = await world.run(shop.wallet.receive(payment.token!));
    assert.deepEqual([status, lost], ["done", 0n]);
  });

  test(`one whose money is gone pays nothing, and shows 0, at a fee of ${noteFee}`, async (t) => {
    const world = new Simulation(t, { noteFee });
    const phone = await world.member(5000n);
    const backup = await world.copyOf(phone);
    await world.run(phone.wallet.redeem(await phone.spendable()));
    await assert.rejects(world.run(backup.wallet.send(16n)), { code: 712 });
    assert.equal(await backup.spendable(), 0n);
  });
}

test("nor does it trust the notes of a request that was in flight when it was copied", async (t) => {
  const world = new Simulation(t);
  const [phone, payer] = [await world.member(), await world.member(1000n)];
  phone.network = UNANSWERED;
  await world.run(phone.wallet.receive((await world.run(payer.wallet.send(100n))).token!));
  const backup = await world.copyOf(phone);
  phone.network = SOUND;
  await world.run(phone.wallet.resume());
  await world.run(phone.wallet.redeem(100n));
  await assert.rejects(world.run(backup.wallet.send(16n)), { code: 712 });
});

test("a token says so if the fee leaves too little to reissue its notes", async (t) => {
  const world = new Simulation(t, { noteFee: 3n });
  const phone = await world.member(5000n);
  const payment = await world.run(phone.wallet.send(await phone.spendable()));
  assert.match(wordingOf(payment).warning!, /has not confirmed/);
});

test("a copy that receives its original's token does not count that money twice", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(100n);
  let backup!: Device;
  phone.network = async (call) => {
    if (call.url.endsWith("/submit")) backup = await world.copyOf(phone);
    return SOUND(call);
  };
  const { token } = await world.run(phone.wallet.send(16n));
  await backup.wallet.accept(token!);
  await world.run(backup.wallet.resume());
  const { operations, balance } = await backup.wallet.overview();
  const sum = operations.reduce((sum, it) => sum + wordingOf(it).change, 0n);
  assert.equal(sum, balance.spendable);
});

for (const isClosed of [false, true])
  test(`a copy hands out no spent note online, ${isClosed ? "at a closed keyset" : "if it cannot pay the fee"}`, async (t) => {
    const world = new Simulation(t, { noteFee: 2n });
    const ada = await world.member(1000n);
    world.mint.isClosed = isClosed;
    await world.run(ada.wallet.send(512n));
    const copy = await world.copyOf(ada);
    await world.run(ada.wallet.redeem(await ada.spendable()));
    await assert.rejects(world.run(copy.wallet.send(await copy.spendable())), { code: 712 });
    assert.equal(await copy.spendable(), 0n);
  });
test("a wallet that was put back says that a restore brings back its change, and one does", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(1000n);
  const backup = await world.copyOf(phone);
  await world.run(phone.wallet.redeem(300n));
  const failed = await world.run(backup.wallet.redeem(300n));
  assert.match(failed.problem!.message, /restore brings back the change/);
  await world.run(backup.wallet.restore());
  assert.equal(await backup.spendable(), 700n);
});
