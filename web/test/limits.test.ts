// Histories that leave the same bits, so that no wallet can tell them apart. Each test asserts the safe default.

import assert from "node:assert/strict";
import { test } from "node:test";
import { wordingOf } from "../app/outcomes.ts";
import { publicKey } from "../core/protocol/signing.ts";
import { Secrets } from "../core/wallet/seed.ts";
import { fails } from "./known-bug.ts";
import { Simulation, SOUND, without } from "./simulation.ts";

for (const unseen of ["a restore that files no notice", "its original's offline payment"])
  test(`a wallet that cannot see ${unseen} hands out no spent note online`, async (t) => {
    const world = new Simulation(t);
    const [ada, bo] = [await world.member(1000n), await world.member()];
    const stale = await world.copyOf(ada);
    if (unseen.startsWith("a restore")) {
      await world.run((await world.device(await ada.wallet.words())).wallet.resume());
      world.mint.notices.length = 0;
    } else {
      ada.network = without(/./);
      await world.run(bo.wallet.receive((await world.run(ada.wallet.send(16n))).token!));
    }
    await world.run(stale.wallet.checkOvertaken());
    await assert.rejects(world.run(stale.wallet.send(1000n)), { code: 712 });
    assert.equal(await stale.spendable(), unseen.startsWith("a restore") ? 0n : 984n);
  });

test("an open token that is taken offline is called not backed up, until it is reissued unasked", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await world.member(100n), await world.member()];
  const payment = await bo.wallet.accept((await world.run(ada.wallet.send(16n))).token!);
  assert.match(wordingOf(payment).warning!, /backup does not cover it/);
  await world.run(bo.wallet.resume());
  const heir = await world.device(await bo.wallet.words());
  assert.equal((await world.run(heir.wallet.restore())).amount, 16n);
});

test("a final token whose payer filled no slot is called not surely backed up, and its payer's words bring it again", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(100n), await world.member()];
  const { token } = await world.run(ada.wallet.pay(stall.wallet.request({ amount: 16n })));
  const payment = await stall.wallet.accept(token!);
  assert.equal(payment.isFinal, true);
  assert.match(wordingOf(payment).warning!, /backup may not cover it/);
  const { payee } = payment.asked!;
  assert(world.mint.records.delete(publicKey(Secrets.ofSlot(payee).tag(0))));
  const heir = await world.device(await stall.wallet.words());
  assert.equal((await world.run(heir.wallet.restore())).amount, 0n);

  const payer = await world.device(await ada.wallet.words());
  await world.run(payer.wallet.restore());
  const lock = (await payer.wallet.history()).find(({ kind }) => kind === "lock")!;
  await world.run(heir.wallet.recover(lock.token!));
  assert.equal(await heir.spendable(), 16n);
});

test("the words find a token that was locked to a standing address, and taken offline", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(100n), await world.member()];
  const { token } = await world.run(ada.wallet.lock(16n, (await stall.wallet.overview()).address));
  await stall.wallet.accept(token!);
  const heir = await world.device(await stall.wallet.words());
  const { amount } = await world.run(heir.wallet.restore());
  await fails(1654, "they find 0", () => assert.equal(amount, 16n, `they find ${amount}`))(t);
});

test("a final token that is taken offline is reissued unasked, and the words then find it", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(100n), await world.member()];
  const { token } = await world.run(ada.wallet.pay(stall.wallet.request({ amount: 16n })));
  await stall.wallet.accept(token!);
  await world.run(stall.wallet.resume());
  const heir = await world.device(await stall.wallet.words());
  assert.equal((await world.run(heir.wallet.restore())).amount, 16n);
});

test("a lost redemption of notes that came in the lost time leaves its receipt, and their token is good", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await world.member(100n), await world.member(50n)];
  const { token } = await world.run(bo.wallet.send(50n));
  const loseBoth = world.mint.backUpLedger();
  await world.run(ada.wallet.receive(token!));
  ada.network = without(/payouts/);
  const redemption = await world.run(ada.wallet.redeem(150n));
  await ada.disk.write((purse) => (delete purse!.operations[redemption.number]!.unpaid, purse!));
  loseBoth();
  ada.network = SOUND;
  await world.run(ada.wallet.restore());
  const { lost, voidReceipts, problem } = await world.run(ada.wallet.finish(redemption));
  assert.deepEqual([await ada.spendable(), lost, voidReceipts], [100n, 50n, redemption.receipts]);
  assert.match(problem!.message, /a wallet with new words can take it/);
  assert.equal((await world.run((await world.member()).wallet.receive(token!))).progress, "done");
});
