// A lost device's last request may be ordered during a restore, which must find its notes or say so.

import assert from "node:assert/strict";
import { test } from "node:test";
import { isWorthShowing, wordingOf } from "../app/outcomes.ts";
import { cashedOut } from "../core/index.ts";
import { decode } from "../core/protocol/borsh.ts";
import { Statement } from "../core/protocol/statements.ts";
import { SILENCE, Simulation, SOUND, without, type Call } from "./simulation.ts";

test("a restore finds the change of a request that is ordered between its two reads", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(100n);
  let request!: Call;
  phone.network = (call) =>
    call.url.endsWith("/submit") ? ((request = call), SILENCE) : SOUND(call);
  await world.run(phone.wallet.redeem(10n));
  const heir = await world.device(await phone.wallet.words());
  heir.network = (call) => (call.url.endsWith("/check") && request.deliver(), SOUND(call));
  await world.run(heir.wallet.resume());
  assert.equal(await heir.spendable(), 90n);
});

test("a restore that is overtaken after its search says to restore again", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(100n);
  let request!: Call;
  phone.network = (call) =>
    call.url.endsWith("/submit") ? ((request = call), SILENCE) : SOUND(call);
  await world.run(phone.wallet.redeem(10n));
  const heir = await world.device(await phone.wallet.words());
  heir.network = (call) => (call.url.endsWith("/submit") && request.deliver(), SOUND(call));
  await world.run(heir.wallet.resume());
  assert.equal(await heir.spendable(), 84n);
  assert.match(wordingOf((await heir.purse()).operations[0]!).warning ?? "", /restore again/);
  await world.run(heir.wallet.restore());
  assert.equal(await heir.spendable(), 90n);
});

test("so does one whose other notes are paid to the account at a closed keyset", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(100n);
  let request!: Call;
  phone.network = (call) =>
    call.url.endsWith("/submit") ? ((request = call), SILENCE) : SOUND(call);
  await world.run(phone.wallet.redeem(10n));
  const heir = await world.device(await phone.wallet.words());
  heir.network = (call) => {
    if (call.url.endsWith("/submit") && !world.mint.isClosed) {
      request.deliver();
      world.mint.isClosed = true;
    }
    return SOUND(call);
  };
  await world.run(heir.wallet.resume());
  const first = (await heir.purse()).operations[0]!;
  assert.deepEqual([wordingOf(first).badge, cashedOut(first)], ["Sent to your account", 84n]);
  assert.match(wordingOf(first).warning ?? "", /restore again/);
  await world.run(heir.wallet.restore());
  assert.equal(cashedOut((await heir.purse()).operations.findLast(isWorthShowing)!), 6n);
});

test("guardians that are behind do not make a restore succeed without a request's change", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(100n);
  const stale = new Map(world.mint.records);
  await world.run(phone.wallet.redeem(10n));
  const heir = await world.device(await phone.wallet.words());
  heir.network = async ({ url, deliver }) => {
    const said = url === "first/find" && decode(Statement, deliver());
    if (!said || said.kind !== "found") return deliver();
    const items = said.value.items.map(({ key }) => ({ key, answer: stale.get(key) ?? null }));
    const value = { ...said.value, position: BigInt(stale.size), items };
    return Statement.write({ kind: "found", value });
  };
  await world.run(heir.wallet.resume());
  assert.equal(await heir.spendable(), 90n);
});

test("a gateway that backs a guardian's false position does not stall a restore", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(100n);
  await world.run(phone.wallet.redeem(10n));
  const heir = await world.device(await phone.wallet.words());
  heir.network = async ({ url, deliver }) => {
    const said = url === "first/check" && decode(Statement, deliver());
    if (!said || said.kind !== "checked") return deliver();
    return Statement.write({ kind: "checked", value: { ...said.value, position: 2n ** 64n - 1n } });
  };
  await world.run(heir.wallet.resume());
  assert.equal(await heir.spendable(), 90n);
});

test("a deposit that a lost device claims during a restore is not passed over", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member();
  await world.run(phone.wallet.faucet(100n));
  let claim!: Call;
  phone.network = (call) =>
    call.url.endsWith("/submit") ? ((claim = call), SILENCE) : SOUND(call);
  await world.run(phone.wallet.deposit(100n));
  const heir = await world.device(await phone.wallet.words());
  // The gateway has kept the claim until the search is over.
  heir.network = (call) => (call.url.startsWith("reserve") && claim.deliver(), SOUND(call));
  await world.run(heir.wallet.resume());
  const badges = (await heir.purse()).operations
    .filter(isWorthShowing)
    .map((it) => wordingOf(it).badge);
  assert.deepEqual(badges, ["No cash found", "On another device"]);
  await world.run(heir.wallet.restore());
  assert.equal(await heir.spendable(), 100n);
});

test("a deposit that the search has found claimed is not taken up after a reload", async (t) => {
  const world = new Simulation(t);
  const [phone, bo] = [await world.member(100n), await world.member()];
  await world.run(bo.wallet.receive((await world.run(phone.wallet.send(30n))).token!));
  const heir = await world.device(await phone.wallet.words());
  heir.network = without(/^reserve/);
  await world.run(heir.wallet.resume()).catch(() => {});
  heir.network = SOUND;
  await world.run((await heir.start()).wallet.resume());
  const { operations, isSeekingDeposits } = await heir.wallet.overview();
  assert(!isSeekingDeposits && operations.every(({ kind }) => kind !== "deposit"));
});
