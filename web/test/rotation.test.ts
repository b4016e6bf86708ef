// A mint replaces its keys, and perhaps its fee, while wallets sleep or have requests in flight.

import assert from "node:assert/strict";
import { test } from "node:test";
import { decode } from "../core/protocol/borsh.ts";
import { Request } from "../core/protocol/request.ts";
import { cashedOut, Wallet, worth, type Operation } from "../core/index.ts";
import { UpdateText } from "../core/protocol/text.ts";
import { Simulation, SOUND, without, type Device, type Network } from "./simulation.ts";

const UNSENT = without(/submit/);
const withholding =
  (gateways: RegExp): Network =>
  async (call) =>
    gateways.test(call.url) && call.url.includes("/amendments/") ? new Uint8Array() : SOUND(call);

for (const [before, after] of [
  [0n, 0n],
  [0n, 2n],
  [2n, 0n],
] as const) {
  test(`money on its way in arrives, as the fee goes from ${before} to ${after}`, async (t) => {
    const world = new Simulation(t, { noteFee: before });
    const [phone, payer] = [await world.member(500n), await world.member(5000n)];
    const { address } = await phone.wallet.overview();
    const plain = await world.run(payer.wallet.send(300n));
    const locked = await world.run(payer.wallet.lock(300n, address));
    await world.run(phone.wallet.faucet(300n));
    const had = await phone.spendable();
    phone.network = UNSENT;
    const pending = [
      await world.run(phone.wallet.deposit(300n)),
      await world.run(phone.wallet.receive(plain.token!)),
      await world.run(phone.wallet.receive(locked.token!)),
    ];
    world.mint.rotate(7n);
    world.mint.rotate(after);
    world.mint.announce(9n);
    phone.network = SOUND;
    let fees = 0n;
    for (const operation of pending) {
      const ended = await world.run(phone.wallet.finish(operation));
      assert.deepEqual([ended.status, cashedOut(ended), ended.fee > 0n], ["done", 0n, after > 0n]);
      fees += ended.fee;
    }
    assert.equal(await phone.spendable(), had + 900n - fees);
  });
}

for (const kind of ["lock", "redeem"] as const) {
  const begin = async (world: Simulation): Promise<[Device, Device, Operation]> => {
    const [phone, payee] = [await world.member(1000n), await world.member()];
    const { address } = await payee.wallet.overview();
    phone.network = UNSENT;
    const { wallet } = phone;
    const payment = await world.run(kind === "lock" ? wallet.lock(5n, address) : wallet.redeem(5n));
    assert(payment.draft!.denominations.length > 0);
    phone.network = SOUND;
    return [phone, await world.copyOf(phone), payment];
  };

  test(`a ${kind} in flight is made once, and a copy that wakes later says so too`, async (t) => {
    const world = new Simulation(t);
    const [phone, copy, payment] = await begin(world);
    world.mint.rotate();
    world.mint.rotate();
    const made = await world.run(phone.wallet.finish(payment));
    world.mint.rotate(3n);
    const found = await world.run(copy.wallet.finish(payment));
    assert.deepEqual([made.progress, found.progress], ["done", "done"]);
    assert.deepEqual([found.receipts, found.token], [made.receipts, made.token]);
    assert.deepEqual([await phone.spendable(), await copy.spendable()], [995n, 995n]);
  });

  test(`a ${kind} in flight fails in every copy if the next fee differs`, async (t) => {
    const world = new Simulation(t);
    const [phone, copy, payment] = await begin(world);
    for (const [device, fee] of [[phone, 1n] as const, [copy, 0n] as const]) {
      world.mint.rotate(fee);
      const { problem } = await world.run(device.wallet.finish(payment));
      assert.deepEqual([problem?.code, await device.spendable()], [205, 1000n]);
    }
  });
}

test("change that was planned at one fee is not asked for at another", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(1000n);
  phone.write = async (change) => {
    await phone.disk.write(change);
    if ((await phone.purse()).operations.at(-1)!.kind === "change") phone.lose();
  };
  void phone.wallet.send(100n);
  await world.pass(1000);
  world.mint.rotate(1n);
  const woken = await world.copyOf(phone);
  await world.run(woken.wallet.checkOvertaken());
  await world.run(woken.wallet.resume());
  const { problem } = (await woken.purse()).operations.at(-1)!;
  assert.deepEqual([problem?.code, await woken.spendable()], [205, 1000n]);
});

test("a deposit that the new fee would swallow goes back to the reserve", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member();
  await world.run(phone.wallet.faucet(5n));
  phone.network = UNSENT;
  const deposit = await world.run(phone.wallet.deposit(5n));
  world.mint.rotate(10n);
  phone.network = SOUND;
  assert.equal(cashedOut(await world.run(phone.wallet.finish(deposit))), 5n);
});

test("error 205 waits for the links, and one gateway cannot withhold them", async (t) => {
  const world = new Simulation(t);
  const [phone, payer] = [await world.member(), await world.member(100n)];
  const { token } = await world.run(payer.wallet.send(30n));
  world.mint.rotate();
  phone.network = withholding(/first|second/);
  const waiting = await world.run(phone.wallet.receive(token!));
  assert.equal(waiting.progress, "pending");
  phone.network = withholding(/first/);
  await world.run(phone.wallet.finish(waiting));
  assert.equal(await phone.spendable(), 30n);
});

test("a closed keyset cashes out only until a later one is active", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member();
  await world.run(phone.wallet.faucet(200n));
  world.mint.drained.add(world.mint.federation.keysets.active);
  world.mint.announce();
  assert.equal(cashedOut(await world.run(phone.wallet.deposit(100n))), 100n);
  assert((await phone.purse()).isKeysetClosed);
  world.mint.rotate();
  phone.network = withholding(/first/);
  await world.run(phone.wallet.deposit(100n));
  assert.deepEqual([await phone.spendable(), (await phone.purse()).isKeysetClosed], [100n, false]);
});

test("old notes move when that is free, one keyset to a request", async (t) => {
  const world = new Simulation(t);
  const { phone, keysets } = await withNotesOfThreeKeysets(world, 0n);
  world.mint.rotate(1n);
  await world.run(phone.wallet.checkOvertaken().then(() => phone.wallet.resume()));
  assert.deepEqual(await keysetsOf(phone), keysets);
  const active = world.mint.rotate(0n);
  await world.run(phone.wallet.checkOvertaken().then(() => phone.wallet.resume()));
  const moves = (await phone.purse()).operations.filter(({ kind }) => kind === "change");
  assert.deepEqual(
    moves.map(({ amount }) => amount),
    [1000n, 1000n, 1000n],
  );
  assert.deepEqual([await keysetsOf(phone), await phone.spendable()], [[active], 3000n]);
});

for (const bad of [0, 1]) {
  for (const fee of [0n, 1n]) {
    test(`overdrawn keyset ${bad} holds up no other notes, at a fee of ${fee}`, async (t) => {
      const world = new Simulation(t, { noteFee: fee });
      const { phone, keysets } = await withNotesOfThreeKeysets(world, fee);
      const [payee, { wallet }] = [await world.member(), phone];
      world.mint.drained.add(keysets[bad]!);
      const sound = async (device: Device) =>
        worth((await device.purse()).notes.filter(({ keyset }) => keyset !== keysets[bad]));
      const { token } = await world.run(wallet.send(1500n));
      assert.equal((await world.run(payee.wallet.receive(token!))).status, "done");

      const left = await sound(phone);
      const heir = await world.device(await wallet.words());
      await world.run(heir.wallet.resume());
      await world.run(wallet.checkOvertaken());
      assert.equal(await sound(phone), 0n);
      assert.equal(await sound(heir), left - (await heir.purse()).operations[0]!.fee);
      assert.equal((await world.run(heir.wallet.redeem(await sound(heir)))).status, "done");
    });
  }

  test(`a redemption gets past overdrawn keyset ${bad} when it is repeated`, async (t) => {
    const world = new Simulation(t);
    const { phone, keysets } = await withNotesOfThreeKeysets(world, 0n);
    world.mint.drained.add(keysets[bad]!);
    for (let tries = 1; (await world.run(phone.wallet.redeem(2000n))).problem; tries++)
      assert(tries <= keysets.length);
    assert.deepEqual(await keysetsOf(phone), [keysets[bad]]);
  });
}

test("an offline payee takes a token of new keys with the payer's mint update", async (t) => {
  const world = new Simulation(t);
  const [first, second, third] = [await world.member(), await world.member(), await world.member()];
  const offline = async (device: Device) =>
    (await Wallet.open(device.disk, { ...device.options(), isOffline: () => true }))!;
  assert.equal(first.wallet.mintUpdate(), undefined);
  for (let i = 0; i < 3; i++) world.mint.rotate();
  const payer = (await world.member(100n)).wallet;
  const [token, update] = [(await world.run(payer.send(30n))).token!, payer.mintUpdate()!];

  const [wallet, tab] = [await offline(first), await offline(first)];
  await assert.rejects(world.run(wallet.accept(token)), { code: 106, message: /mint update/ });
  const links = UpdateText.parse(update);
  const forged = links.with(1, { ...links[1]!, endorsements: links[0]!.endorsements });
  for (const bad of [forged, links.slice(2)])
    await assert.rejects(wallet.accept(`${token} ${UpdateText.format(bad)}`), { code: 154 });
  assert.equal(wallet.mint.hasRotated, false);
  for (let i = 0; i < 2; i++) await wallet.takeUpdate(update.replace(/.{70}/g, "$&\r\n> "));
  assert.equal((await world.run(tab.accept(token))).amount, 30n);
  assert.equal((await offline(first)).mintUpdate(), update);

  assert.equal((await (await offline(second)).accept(`${update}\n\n${token}`)).amount, 30n);
  assert.equal((await world.run(third.wallet.receive(token))).status, "done");
});

test("a chain that was stored without endorsements still gives the addresses", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member();
  const changes = [{ kind: "addGateway", value: "https://third" } as const];
  const amendment = { previous: world.mint.federation.id, changes };
  world.mint.links.push(world.mint.link(amendment));
  await phone.disk.write((purse) => ({ ...purse!, amendments: [amendment] }));
  phone.network = without(/^(first|second)/);
  await world.run((await phone.newTab()).checkOvertaken());
  const { links, amendments } = await phone.purse();
  assert.deepEqual([links?.map((it) => it.amendment), amendments], [[amendment], undefined]);
});

async function withNotesOfThreeKeysets(world: Simulation, fee: bigint) {
  const [phone, keysets] = [await world.member(1000n), [world.mint.federation.keysets.active]];
  await world.run(phone.wallet.faucet(2000n));
  while (keysets.length < 3) {
    keysets.push(world.mint.rotate(fee));
    await world.run(phone.wallet.deposit(1000n));
  }
  return { phone, keysets };
}

async function keysetsOf(device: Device): Promise<string[]> {
  return [...new Set((await device.purse()).notes.map(({ keyset }) => keyset))];
}

for (const rotations of [0, 1, 2]) {
  test(`a wallet drops a rotation that a restart has lost, before ${rotations} more`, async (t) => {
    const world = new Simulation(t);
    const phone = await world.member(1000n);
    const tab = await phone.newTab();
    const lost = world.mint.announce();
    await world.run(phone.wallet.checkOvertaken());
    await tab.overview();
    assert.equal((await phone.purse()).links?.length, 2);

    world.mint.loseAmendments();
    for (let i = 0; i < rotations; i++) assert.notEqual(world.mint.rotate(), lost);
    await world.run(phone.wallet.checkOvertaken());
    // The other tab still has the lost links, and must not write them back.
    assert.equal((await world.run(tab.send(300n))).status, "unclaimed");
    assert.equal((await phone.purse()).links?.length ?? 0, 4 * rotations);

    const payer = await world.member(500n);
    const { token } = await world.run(payer.wallet.send(300n));
    assert.equal((await world.run(phone.wallet.receive(token!))).status, "done");
    assert.equal(await phone.spendable(), 1000n);
  });
}

test("a gateway cannot make a wallet drop its links without the fresh word of t guardians", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member();
  world.mint.announce();
  await world.run(phone.wallet.checkOvertaken());
  world.mint.loseAmendments();
  for (const forge of [
    (nonce: string) => world.mint.headReports(nonce, [0, 1]),
    (nonce: string) => world.mint.headReports(nonce, [0, 1, 1]),
    () => world.mint.headReports("00".repeat(32)),
  ]) {
    let isAsked = false;
    phone.network = async (call) => {
      const [, nonce] = /\/head\/(\w+)/.exec(call.url) ?? [];
      isAsked ||= !!nonce;
      return nonce ? forge(nonce) : SOUND(call);
    };
    await world.run(phone.wallet.checkOvertaken());
    assert.deepEqual([isAsked, (await phone.purse()).links?.length], [true, 2]);
  }
});

test("requests that were made in a lost keyset end, and no money is stuck", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(1000n);
  await world.run(phone.wallet.faucet(300n));
  world.mint.rotate();
  phone.network = UNSENT;
  await world.run(phone.wallet.checkOvertaken());
  const deposit = await world.run(phone.wallet.deposit(300n));
  const payment = await world.run(phone.wallet.lock(77n, (await phone.wallet.overview()).address));
  assert.deepEqual([deposit.status, payment.status], ["pending", "pending"]);

  world.mint.loseAmendments();
  await world.run(phone.wallet.checkOvertaken());
  phone.network = SOUND;
  await world.run(phone.wallet.resume());
  assert.equal((await world.run(phone.wallet.finish(deposit))).status, "done");
  const { status } = await world.run(phone.wallet.finish(payment));
  assert.notEqual(status, "pending");
  assert.equal(await phone.spendable(), status === "failed" ? 1300n : 1223n);
});

for (const stuckAt of [undefined, "submit", "payouts"]) {
  test(`void notes leave the balance${stuckAt ? ` and a redemption at ${stuckAt}` : ""}, and a restore brings the money back`, async (t) => {
    const world = new Simulation(t);
    const phone = await world.member(1000n);
    const acceptLoss = world.mint.backUpLedger();
    const lost = world.mint.rotate();
    await world.run(phone.wallet.checkOvertaken());
    const { token } = await world.run(phone.wallet.send(1000n));
    await world.run(phone.wallet.receive(token!));
    assert.deepEqual(await keysetsOf(phone), [lost]);
    if (stuckAt) phone.network = without(new RegExp(stuckAt));
    const redemption = stuckAt && (await world.run(phone.wallet.redeem(70n)));

    acceptLoss();
    world.mint.loseAmendments();
    phone.network = async (call) => {
      const request = call.url.endsWith("/submit") && decode(Request, call.body as Uint8Array);
      if (request && request.terms.keyset === lost) throw new Error("the guardians reject it");
      return SOUND(call);
    };
    await world.run(phone.wallet.checkOvertaken());
    await world.run(phone.wallet.resume());
    const { operations, ownership } = await phone.purse();
    const voided = operations.filter(({ kind }) => kind === "void").map(({ amount }) => amount);
    const total = voided.reduce((sum, it) => sum + it, 0n);
    assert.deepEqual([total, ownership.state], [stuckAt === "payouts" ? 930n : 1000n, "sole"]);
    assert.deepEqual(Object.values((await phone.wallet.overview()).balance), [0n, 0n, 0n, 0n]);
    if (redemption) assert.equal(operations[redemption.number]!.status, "failed");

    await world.run(phone.wallet.restore());
    assert.equal(await phone.spendable(), 1000n);
    assert.equal((await world.run(phone.wallet.redeem(1000n))).status, "done");
  });
}
