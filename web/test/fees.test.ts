// No fee is higher than its quote, whatever the wallet pays or gets before the mint answers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { FeeGrown } from "../core/index.ts";
import { Simulation, SOUND, without } from "./simulation.ts";

for (const how of ["a token", "a locked token", "a deposit"])
  test(`${how} costs no more after the small notes were paid away`, async (t) => {
    const world = new Simulation(t, { noteFee: 2n });
    const [ada, bo] = [await world.member(200_000n), await world.member(500_000n)];
    const { address } = await ada.wallet.overview();
    const paying = how === "a token" ? bo.wallet.send(65_600n) : bo.wallet.lock(65_600n, address);
    const token = (await world.run(paying)).token!;
    await world.run(ada.wallet.faucet(65_600n));
    const isDeposit = how === "a deposit";
    const quote = await world.run(
      isDeposit ? ada.wallet.quote("deposit", 65_600n) : ada.wallet.quoteToken(token),
    );
    ada.network = without(/attest/);
    const begun = await world.run(
      isDeposit ? ada.wallet.deposit(65_600n) : ada.wallet.accept(token),
    );
    ada.network = without(/./);
    for (const price of [3n, 3n, 3n]) await world.run(ada.wallet.send(price));
    ada.network = SOUND;
    const { status, fee } = await world.run(ada.wallet.finish(begun));
    assert(status === "done" && fee <= quote.fee, `${fee} was taken, and ${quote.fee} quoted`);
  });

test("no locked token costs more because the notes to pad it with have changed", async (t) => {
  const world = new Simulation(t, { noteFee: 2n });
  const [stall, bo] = [await world.member(), await world.member(500_000n)];
  const { address } = await stall.wallet.overview();
  const sales = [];
  for (let count = 0; count < 8; count++) {
    const { token } = await world.run(bo.wallet.lock(BigInt(300 + world.below(9000)), address));
    sales.push([await stall.wallet.quoteToken(token!), await stall.wallet.accept(token!)] as const);
  }
  for (const [quote, sale] of sales) {
    const { status, fee } = await world.run(stall.wallet.finish(sale));
    assert(status === "done" && fee <= quote.fee, `${fee} was taken, and ${quote.fee} quoted`);
  }
});

test("a payment takes the fee of its quote, and nothing if it is allowed less", async (t) => {
  const world = new Simulation(t, { noteFee: 2n });
  const [ada, bo] = [await world.member(50_000n), await world.member()];
  const [{ wallet }, { address }, amount] = [ada, await bo.wallet.overview(), 9001n];
  const request = bo.wallet.request({ amount });
  for (const [kind, pay] of [
    ["redeem", (feeMax: bigint) => wallet.redeem(amount, undefined, undefined, feeMax)],
    ["send", (feeMax: bigint) => wallet.send(amount, undefined, feeMax)],
    ["lock", (feeMax: bigint) => wallet.lock(amount, address, undefined, feeMax)],
    ["request", (feeMax: bigint) => wallet.pay(request, undefined, true, feeMax)],
  ] as const) {
    const quote = kind === "request" ? wallet.quoteRequest(request) : wallet.quote(kind, amount);
    const [{ fee, spendable }, before] = [await quote, await ada.spendable()];
    await assert.rejects(world.run(pay(fee - 1n)), FeeGrown);
    assert.equal(await ada.spendable(), before);
    await world.run(pay(fee));
    assert.equal(await ada.spendable(), spendable);
  }
});

for (const isSpent of [true, false])
  test(`a locked token keeps to its quote if its padding is ${isSpent ? "spent" : "kept"}`, async (t) => {
    const world = new Simulation(t, { noteFee: 2n });
    const [ada, bo] = [await world.member(1000n), await world.member(5000n)];
    const { token } = await world.run(bo.wallet.lock(323n, (await ada.wallet.overview()).address));
    const quote = await world.run(ada.wallet.quoteToken(token!));
    ada.network = without(/./);
    const sale = await world.run(ada.wallet.accept(token!));
    if (isSpent) await world.run(ada.wallet.send(await ada.spendable()));
    ada.network = SOUND;
    const { status, fee } = await world.run(ada.wallet.finish(sale));
    assert.deepEqual([status, fee], ["done", isSpent ? quote.fee : quote.fee - quote.saving!]);
  });

test("online sends at a fee leave change for paying offline", async (t) => {
  const world = new Simulation(t, { noteFee: 1n });
  const ada = await world.member(100_000n);
  for (const amount of [1829n, 888n, 1652n, 1923n, 961n, 182n, 630n, 1147n]) {
    await world.run(ada.wallet.send(amount));
    assert((await ada.wallet.overview()).offlineReach >= amount);
  }
});

test("large online sends at no fee pile up no notes", async (t) => {
  const world = new Simulation(t);
  const ada = await world.member(2n ** 36n);
  for (let count = 0; count < 8; count++) await world.run(ada.wallet.send(2n ** 31n));
  assert((await ada.purse()).notes.length < 300);
});

test("a deposit pays three prices offline if 1% buys their notes, and otherwise keeps to 1%", async (t) => {
  const world = new Simulation(t, { noteFee: 1n });
  const [large, small] = [await world.member(6000n), await world.member(600n)];
  large.network = without(/./);
  for (let i = 0; i < 3; i++) assert((await world.run(large.wallet.send(999n))).token);
  // Three prices of 63 take 18 notes. The fewest for 600 cost 5 with the deposit's fee.
  assert((await small.spendable()) >= 600n - 5n - 6n);
});

test("a payment knows what its change has cost", async (t) => {
  const world = new Simulation(t, { noteFee: 2n });
  const [{ wallet }, bo] = [await world.member(200_000n), await world.member()];
  const { address } = await bo.wallet.overview();
  const spendable = async () => (await wallet.overview()).balance.spendable;
  let changeFees = 0n;
  for (let count = 0; count < 8; count++) {
    const before = await spendable();
    const { fee, changeFee = 0n } = await world.run(wallet.lock(4321n, address));
    assert.equal(before - (await spendable()), 4321n + fee + changeFee);
    changeFees += changeFee;
  }
  assert(changeFees > 0n);
});
