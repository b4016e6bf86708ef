// A restore takes no fee that the member has not agreed to, and until then holds no money.

import assert from "node:assert/strict";
import { test } from "node:test";
import { isWorthShowing, wordingOf } from "../app/outcomes.ts";
import { Wallet, worth, type Operation } from "../core/index.ts";
import { Auditor } from "./auditor.ts";
import { spentByCopy } from "./overtaking.ts";
import { Device, Simulation, SOUND, without } from "./simulation.ts";

test("an offer leaves the balance to be spent, and costs what it says", async (t) => {
  const world = new Simulation(t, { noteFee: 2n });
  const ada = await world.member(10_000n);
  const before = await ada.spendable();
  const offer = await world.run(ada.wallet.restore([], 0n));
  assert.deepEqual([offer.status, await ada.spendable()], ["offered", before]);
  assert.equal((await world.run(ada.wallet.redeem(1000n))).progress, "done");
  const [quote, { address }] = [await ada.wallet.quoteReissue(offer), await ada.wallet.overview()];
  const { status, fee } = await world.run(ada.wallet.approve(offer));
  assert.deepEqual([status, fee, await ada.spendable()], ["done", quote.fee, quote.spendable]);
  assert.equal((await ada.wallet.overview()).address, address);
  await addsUp(world, ada);
});

test("an offer whose money has shrunk is made again", async (t) => {
  const world = new Simulation(t, { noteFee: 2n });
  const old = await world.member(2000n);
  const [heir, offer] = await offered(world, old);
  await world.run(old.wallet.redeem(1024n));
  const again = await world.run(heir.wallet.approve(offer));
  assert.deepEqual([again.status, again.amount], ["offered", await old.spendable()]);
  const quote = await heir.wallet.quoteReissue(again);
  await world.run(heir.wallet.approve(again));
  assert.equal(await heir.spendable(), quote.spendable);
  await addsUp(world, heir);
});

test("notes that were only offered can still come as a payment", async (t) => {
  const world = new Simulation(t, { noteFee: 2n });
  const old = await world.member(2000n);
  const [heir] = await offered(world, old);
  old.network = without(/./);
  const { token } = await world.run(old.wallet.send(1024n));
  assert.equal((await world.run(heir.wallet.receive(token!))).status, "done");
});

for (const where of ["a new device", "the same device"])
  test(`a restore on ${where} during a deposit asks before it takes a fee`, async (t) => {
    const world = new Simulation(t, { noteFee: 2n });
    let ada = await world.member();
    await world.run(ada.wallet.faucet(2000n));
    ada.network = without(/attest/);
    await world.run(ada.wallet.deposit(2000n));
    ada.network = SOUND;
    if (where === "a new device") [ada] = await offered(world, ada);
    else await world.run(ada.wallet.restore([], 0n));
    const history = await ada.wallet.history();
    const paid = history.filter(({ fee }) => fee > 0n);
    assert.deepEqual(
      paid.map(({ kind, fee }) => [kind, 2000n - fee]),
      [["deposit", await ada.spendable()]],
    );
    const offer = history.find(({ status }) => status === "offered")!;
    const quote = await ada.wallet.quoteReissue(offer);
    await world.run(ada.wallet.approve(offer));
    assert.equal(await ada.spendable(), quote.spendable);
    await addsUp(world, ada);
  });

test("an offer of release c2d3a44 gives the wallet's own notes back", async (t) => {
  const world = new Simulation(t, { noteFee: 2n });
  const ada = await world.member(2000n);
  const [twin, own] = [await world.copyOf(ada), await ada.spendable()];
  await world.run(twin.wallet.faucet(500n).then(() => twin.wallet.deposit(500n)));
  const found = (await twin.purse()).notes.filter((it) => it.issuedTo! > 1);
  await ada.disk.write((purse) => {
    const notes = [
      ...purse!.notes.splice(0),
      ...found.map((it) => ({ ...it, issuedTo: undefined })),
    ];
    const line = { number: 2, revision: 2, timeMs: 0, fee: 0n, lost: 0n, receipts: [] };
    const offer = { kind: "restore", status: "offered", payees: [], known: own, notes };
    purse!.operations.push({ ...line, ...offer, amount: worth(notes) } as never);
    for (const { serial } of found) purse!.seen.add(serial);
    return purse!;
  });
  assert.equal(await ada.spendable(), own);
  const offer = (await ada.wallet.history()).at(-1)!;
  const { status, amount } = await world.run(ada.wallet.approve(offer));
  assert.deepEqual([status, amount], ["done", own + worth(found)]);
  await addsUp(world, ada);
});

for (const first of ["the notice", "the refusal"])
  test(`a redemption that a restore overtakes costs nothing, if ${first} comes first`, async (t) => {
    const world = new Simulation(t);
    const phone = await world.member(100n);
    phone.network = without(/submit/);
    const redemption = await world.run(phone.wallet.redeem(10n));
    await world.run((await world.device(await phone.wallet.words())).wallet.resume());
    phone.network = SOUND;
    if (first === "the notice") await world.run(phone.wallet.checkOvertaken());
    await world.run(phone.wallet.finish(redemption));
    await world.run(phone.wallet.checkOvertaken());
    const lines = (await phone.wallet.history()).slice(redemption.number);
    assert.deepEqual(
      lines.map((it) => [it.kind, wordingOf(it).change, it.isByRestore]),
      [
        ["redeem", 0n, undefined],
        ["overtaken", -100n, true],
      ],
    );
  });

test("data that is put back learns what its original has spent, before it pays", async (t) => {
  const world = new Simulation(t);
  const phone = await spentByCopy(world);
  await world.run(phone.wallet.checkOvertaken());
  assert.deepEqual([await phone.spendable(), await phone.wallet.reserveBalance()], [0n, 100n]);
  assert.equal(world.mint.notices.length, 0);
});

/** A new device with the same words, which allows no fee. */
async function offered(world: Simulation, old: Device): Promise<[Device, Operation]> {
  const heir = new Device(world);
  const options = { ...heir.options(), words: await old.wallet.words(), feeMax: 0n };
  await world.run(Wallet.join(heir.disk, world.mint.invite, options));
  await world.run((await heir.start()).wallet.resume());
  return [heir, (await heir.wallet.history())[0]!];
}

async function addsUp(world: Simulation, device: Device): Promise<void> {
  await world.run(device.wallet.resume());
  new Auditor(world.mint).auditAtRest(await device.purse());
}

test("an offer follows its money, and ends with it", async (t) => {
  const world = new Simulation(t, { noteFee: 2n });
  const ada = await world.member(1000n);
  const offer = await world.run(ada.wallet.restore([], 0n));
  await world.run(ada.wallet.send(300n));
  const { status, amount } = await ada.wallet.finish(offer);
  assert.deepEqual([status, amount], ["offered", await ada.spendable()]);
  await world.run(ada.wallet.redeem(amount));
  const ended = await ada.wallet.finish(offer);
  assert.deepEqual([ended.status, isWorthShowing(ended)], ["done", false]);
});
