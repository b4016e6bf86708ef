// What is confirmed after the mint or the reserve has lost records is not lost with them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { cashedOut } from "../core/index.ts";
import { Auditor } from "./auditor.ts";
import { overtaken } from "./overtaking.ts";
import { Simulation, SOUND, without } from "./simulation.ts";

for (const how of ["a deposit", "a token"])
  test(`the words find ${how} of a device whose first request was given up`, async (t) => {
    const world = new Simulation(t);
    const [old, payer] = [await world.member(1000n), await world.member(1000n)];
    const [words, { token }] = [await old.wallet.words(), await world.run(payer.wallet.send(700n))];
    const acceptLoss = world.mint.backUpLedger();
    const phone = await world.device(words);
    await world.run(phone.wallet.resume());
    acceptLoss();
    if (how === "a token") await world.run(phone.wallet.receive(token!));
    else await world.run(phone.wallet.faucet(700n).then(() => phone.wallet.deposit(700n)));
    assert.equal(await phone.spendable(), 1700n);
    new Auditor(world.mint).auditAtRest(await phone.purse());

    const heir = await world.device(words);
    await world.run(heir.wallet.resume());
    // The notes that the lost request had spent are good again, too.
    assert.equal(await heir.spendable(), 2700n);
  });

test("a restore is noticed though the list of notices has gone back", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(1000n);
  const acceptLoss = world.mint.backUpLedger();
  for (let count = 0; count < 2; count++) await overtaken(world);
  await world.run(phone.wallet.checkOvertaken());
  acceptLoss();
  const heir = await world.device(await phone.wallet.words());
  await world.run(heir.wallet.resume());
  await world.run(phone.wallet.checkOvertaken());
  assert.deepEqual([await phone.spendable(), await heir.spendable()], [0n, 1000n]);
  assert.equal((await phone.wallet.history()).at(-1)!.isByRestore, true);
  new Auditor(world.mint).auditAtRest(await phone.purse());
});

test("a loss makes no news of earlier restores, and costs a new wallet nothing", async (t) => {
  const world = new Simulation(t);
  const heir = await world.device(await (await overtaken(world)).wallet.words());
  await world.run(heir.wallet.resume());
  const payment = await world.run(heir.wallet.send(10n));
  world.mint.backUpLedger()();
  const newcomer = await world.member();
  await world.run(newcomer.wallet.receive(payment.token!));
  await world.run(heir.wallet.checkOvertaken());
  assert.equal((await heir.wallet.finish(payment)).status, "unclaimed");
  assert.deepEqual([await heir.spendable(), (await newcomer.wallet.history()).length], [90n, 1]);
});

for (const call of ["attest", "submit"])
  test(`a deposit that the reserve loses before its ${call} fails, until the reserve has it again`, async (t) => {
    const world = new Simulation(t);
    const ada = await world.member();
    await world.run(ada.wallet.faucet(1n));
    const loseRecords = world.mint.backUpReserve();
    await world.run(ada.wallet.faucet(999n));
    ada.network = without(new RegExp(call));
    const deposit = await world.run(ada.wallet.deposit(1000n));
    const bringRecordsBack = world.mint.backUpReserve();
    loseRecords();
    await world.run(ada.wallet.resume());
    const { status, problem } = await world.run(ada.wallet.finish(deposit));
    assert.deepEqual([status, problem?.code], ["failed", 602]);

    bringRecordsBack();
    ada.network = SOUND;
    await world.run(ada.wallet.resume());
    assert.equal(await ada.spendable(), 1000n);
    new Auditor(world.mint).auditAtRest(await ada.purse());
  });

test("the words find the new money of a stall that lost more requests than a search looks ahead", async (t) => {
  const world = new Simulation(t);
  const stall = await world.member(1n);
  await world.run(stall.wallet.faucet(1000n));
  const acceptLoss = world.mint.backUpLedger();
  for (let count = 0; count < 101; count++) await world.run(stall.wallet.deposit(1n));
  acceptLoss();
  await world.run(stall.wallet.deposit(500n));
  const heir = await world.device(await stall.wallet.words());
  await world.run(heir.wallet.resume());
  assert.equal((await heir.purse()).operations[0]!.amount, 602n);
});

for (const isTaken of [false, true])
  test(`a redemption that was given up unpaid ${isTaken ? "fails if its notes are gone" : "is made again"}`, async (t) => {
    const world = new Simulation(t);
    const [ada, acceptLoss] = [await world.member(1000n), world.mint.backUpLedger()];
    ada.network = without(/payouts/);
    const redemption = await world.run(ada.wallet.redeem(300n));
    acceptLoss();
    if (isTaken) await world.run((await world.device(await ada.wallet.words())).wallet.resume());
    ada.network = SOUND;
    await world.run(ada.wallet.checkOvertaken());
    const { status, receipts, unpaid } = await world.run(ada.wallet.finish(redemption));
    assert.deepEqual([status, receipts.length], isTaken ? ["failed", 0] : ["done", 1]);
    if (!isTaken) assert.deepEqual([await ada.spendable(), unpaid], [700n, undefined]);
    new Auditor(world.mint).auditAtRest(await ada.purse());
  });

test("a restore gets back the notes of a redemption that was given up, and is now refused", async (t) => {
  const world = new Simulation(t);
  const [ada, acceptLoss] = [await world.member(1000n), world.mint.backUpLedger()];
  ada.network = without(/payouts/);
  const redemption = await world.run(ada.wallet.redeem(1000n));
  acceptLoss();
  [ada.network, world.mint.left] = [SOUND, 0n];
  await world.run(ada.wallet.checkOvertaken());
  assert.equal((await world.run(ada.wallet.finish(redemption))).status, "failed");
  world.mint.left = undefined;
  await world.run(ada.wallet.restore());
  assert.equal(await ada.spendable(), 1000n);
  new Auditor(world.mint).auditAtRest(await ada.purse());
});

test("a wallet that finds only the first tag of its series used after a loss goes on paying requests", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  await world.run(ada.wallet.redeem(1000n));
  world.mint.backUpLedger()();
  await world.run(ada.wallet.checkOvertaken());
  for (const { wallet } of [await world.copyOf(ada), ada]) await world.run(wallet.deposit(500n));
  const payment = await world.run(ada.wallet.pay(stall.wallet.request({ amount: 16n })));
  assert.equal(payment.progress, "done");
});

test("the reissue after a loss does not hide another device's restore", async (t) => {
  const world = new Simulation(t);
  const ada = await overtaken(world);
  world.mint.backUpLedger()();
  await world.run(ada.wallet.faucet(500n).then(() => ada.wallet.deposit(500n)));
  await world.run(ada.wallet.resume());
  assert.deepEqual([(await ada.purse()).notices.timesOvertaken, await ada.spendable()], [1, 500n]);
});

for (const amount of [900n, 37n])
  for (const isLost of [false, true])
    test(`a restore ${isLost ? "takes back a lost" : "leaves a recorded"} redemption of ${amount} by an earlier release`, async (t) => {
      const world = new Simulation(t);
      const ada = await world.member(1000n);
      const { token } = await world.run(ada.wallet.send(100n));
      await world.run(ada.wallet.resume());
      const loseIt = world.mint.backUpLedger();
      ada.network = without(/payouts/);
      const redemption = await world.run(ada.wallet.redeem(amount));
      await ada.disk.write(
        (purse) => (delete purse!.operations[redemption.number]!.unpaid, purse!),
      );
      (isLost ? loseIt : world.mint.backUpLedger())();
      ada.network = SOUND;
      for (let times = 0; times < 2; times++) {
        await world.run(ada.wallet.restore());
        const { status } = await world.run(ada.wallet.finish(redemption));
        const expected = isLost ? ["failed", 900n] : ["done", 900n - amount];
        assert.deepEqual([status, await ada.spendable()], expected);
      }
      new Auditor(world.mint).auditAtRest(await ada.purse());
      assert.equal((await world.run((await world.member()).wallet.receive(token!))).lost, 0n);
    });

test("that restore leaves the notes of a later lost redemption, which is made again", async (t) => {
  const world = new Simulation(t);
  const ada = await world.member(1000n);
  const loseBoth = world.mint.backUpLedger();
  ada.network = without(/payouts/);
  const earlier = await world.run(ada.wallet.redeem(200n));
  await ada.disk.write((purse) => (delete purse!.operations[earlier.number]!.unpaid, purse!));
  const later = await world.run(ada.wallet.redeem(412n));
  loseBoth();
  ada.network = SOUND;
  await world.run(ada.wallet.restore());
  const { status } = await world.run(ada.wallet.finish(later));
  assert.deepEqual([status, await ada.spendable()], ["done", 588n]);
  new Auditor(world.mint).auditAtRest(await ada.purse());
});

for (const noteFee of [0n, 2n])
  for (const amount of [1n, 37n, 255n, 513n, 777n])
    test(`a restore takes back a lost redemption of ${amount} whose change is spent, at a fee of ${noteFee}`, async (t) => {
      const world = new Simulation(t, { noteFee });
      const ada = await world.member(1000n);
      const loseIt = world.mint.backUpLedger();
      ada.network = without(/payouts/);
      const redemption = await world.run(ada.wallet.redeem(amount));
      await ada.disk.write(
        (purse) => (delete purse!.operations[redemption.number]!.unpaid, purse!),
      );
      loseIt();
      await world.run(ada.wallet.checkOvertaken());
      ada.network = without(/./);
      const { token } = await world.run(ada.wallet.send(await ada.spendable()));
      await world.run((await world.member()).wallet.receive(token!));
      const before = (await ada.purse()).operations.length;
      ada.network = SOUND;
      for (let times = 0; times < 2; times++) {
        await world.run(ada.wallet.restore());
        const since = (await ada.purse()).operations.slice(before);
        const spent = since.reduce((sum, it) => sum + it.fee + cashedOut(it), 0n);
        const { status } = await world.run(ada.wallet.finish(redemption));
        assert.deepEqual([status, (await ada.spendable()) + spent], ["failed", amount]);
      }
      new Auditor(world.mint).auditAtRest(await ada.purse());
    });
