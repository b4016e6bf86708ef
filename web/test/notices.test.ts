// A wallet notices a restore on another device unasked, and names no note until there has been one.

import assert from "node:assert/strict";
import { test } from "node:test";
import { wordingOf } from "../app/outcomes.ts";
import { NOTICES_INTERVAL_MS, NOTICES_WAIT_MS, PAGE_NOTICES } from "../core/limits.ts";
import { decode } from "../core/protocol/borsh.ts";
import { Statement } from "../core/protocol/statements.ts";
import { newSalt } from "../core/wallet/store/purse.ts";
import { overtaken, overtakenInFlight, spentByCopy } from "./overtaking.ts";
import { Simulation, SOUND, UNANSWERED, without, type Device } from "./simulation.ts";

test("an old phone notices unasked, says where the money went, and adds nothing to it", async (t) => {
  const world = new Simulation(t);
  const [idle, depositing] = [await overtaken(world), await overtaken(world)];
  await world.pass(NOTICES_INTERVAL_MS);
  await world.run(idle.wallet.resume());
  assert.equal(await idle.spendable(), 0n);
  const { explanation } = wordingOf((await idle.purse()).operations.at(-1)!);
  assert.match(explanation, /another device, and 100 has moved there/);
  assert.doesNotMatch(explanation, /restore/i);

  await world.run(depositing.wallet.faucet(5n));
  await world.run(depositing.wallet.deposit(5n));
  assert.equal(await depositing.spendable(), 5n);
});

test("a wallet asks about none of its notes, whoever else restores", async (t) => {
  const world = new Simulation(t);
  const ada = await world.member(100n);
  const asked = eavesdrop(world, ada);
  for (const amount of [2n, 4n]) {
    await overtaken(world);
    await world.run(ada.wallet.send(amount));
    await world.run(ada.wallet.redeem(amount));
    await world.run(ada.wallet.checkOvertaken());
    await world.run((await ada.start()).wallet.resume());
  }
  assert.deepEqual(asked(), []);
});

test("nor for its own restore, even with a late answer, nor for those before it", async (t) => {
  const world = new Simulation(t);
  const heir = await world.device(await (await overtaken(world)).wallet.words());
  heir.network = UNANSWERED;
  await world.run(heir.wallet.resume());
  await world.run(heir.wallet.checkOvertaken());
  const asked = eavesdrop(world, heir);
  await world.run(heir.wallet.resume());
  await world.run(heir.wallet.checkOvertaken());
  assert.deepEqual([asked(), await heir.spendable(), world.mint.notices.length], [[], 100n, 2]);
});

test("a notice under the tag of a request in flight is not taken for the wallet's own", async (t) => {
  const world = new Simulation(t);
  const [phone, payer] = [await world.member(100n), await world.member(100n)];
  const { token } = await world.run(payer.wallet.lock(8n, (await phone.wallet.overview()).address));
  const { nextCounter, filedCounter } = await phone.purse();
  phone.network = without(/submit/);
  await world.run(phone.wallet.recover(token!));
  // The laptop's restore takes the tag that the phone's recovery has asked for.
  const laptop = await world.device(await phone.wallet.words());
  laptop.write = (change) =>
    laptop.disk.write((purse) => change({ ...purse!, nextCounter, filedCounter }));
  await world.run(laptop.wallet.resume());
  await world.run(phone.wallet.checkOvertaken());
  assert.equal((await phone.purse()).notices.undecided.length, 1);

  phone.network = SOUND;
  await world.run(phone.wallet.resume());
  await world.run(phone.wallet.checkOvertaken());
  assert.deepEqual([await phone.spendable(), await laptop.spendable()], [8n, 100n]);
});

test("a notice is found on any page, and a new wallet skips those before it", async (t) => {
  const world = new Simulation(t);
  const fill = (count: number) => {
    while (count-- > 0) world.mint.notices.push({ id: newSalt(), mac: newSalt().slice(16) });
  };
  const phone = await world.member(100n);
  fill(2 * PAGE_NOTICES - 1);
  await world.run((await world.device(await phone.wallet.words())).wallet.resume());
  fill(2 * PAGE_NOTICES);
  await world.run(phone.wallet.checkOvertaken());
  assert.equal(await phone.spendable(), 0n);

  const [newcomer, pages] = [await world.member(), [] as number[]];
  newcomer.network = (call) => {
    if (call.body) pages.push((call.body as Uint8Array)[32]!);
    return SOUND(call);
  };
  await world.run(newcomer.wallet.checkOvertaken());
  assert.deepEqual(pages, [0, 4]);
});

test("guardians that are behind a notice do not make its notes look unspent", async (t) => {
  const world = new Simulation(t);
  const phone = await overtaken(world);
  phone.network = async ({ url, deliver }) => {
    const said = url === "first/check" && decode(Statement, deliver());
    if (!said || said.kind !== "checked") return deliver();
    const items = said.value.items.map(({ key }) => ({ key, answer: false }));
    return Statement.write({ kind: "checked", value: { ...said.value, position: 1n, items } });
  };
  await world.run(phone.wallet.checkOvertaken());
  assert.equal(await phone.spendable(), 0n);
});

test("a wallet that has read a notice pays nothing until it knows what is left", async (t) => {
  const world = new Simulation(t);
  const phone = await overtaken(world);
  phone.network = without(/check/);
  await assert.rejects(world.run(phone.wallet.send(16n)), { code: 721, message: /another device/ });
});

test("a wallet whose own notes are refused finds out what else is gone", async (t) => {
  const world = new Simulation(t);
  const phone = await spentByCopy(world);
  assert.equal((await world.run(phone.wallet.redeem(16n))).problem?.code, 201);
  await assert.rejects(world.run((await phone.start()).wallet.send(1n)), { code: 712 });
  assert.equal(await phone.spendable(), 0n);

  // Having caught up, it asks no more than any wallet that has just been opened.
  await world.run(phone.wallet.faucet(100n));
  await world.run(phone.wallet.deposit(100n));
  const asked: string[] = [];
  phone.network = (call) => (asked.push(call.url), SOUND(call));
  for (let times = 0; times < 2; times++) await world.run(phone.wallet.resume());
  assert.deepEqual(asked, ["first/amendments/1", "second/amendments/1"]);
});

test("so does one that finds its next tag used by a copy", async (t) => {
  const world = new Simulation(t);
  const phone = await spentByCopy(world);
  await world.run(phone.wallet.faucet(5n));
  await world.run(phone.wallet.deposit(5n));
  await assert.rejects(world.run(phone.wallet.send(16n)), { code: 712 });
  assert.equal(await phone.spendable(), 5n);
});

test("notes that come after a restore elsewhere has taken them are not counted", async (t) => {
  const world = new Simulation(t);
  const [phone, payer] = await overtakenInFlight(world);
  phone.network = SOUND;
  await world.run(phone.wallet.receive((await world.run(payer.wallet.send(7n))).token!));
  await world.run(phone.wallet.resume());
  assert.equal(await phone.spendable(), 7n);
});

for (const silent of [1, 3]) {
  test(`${silent} silent of ${silent + 1} gateways do not have a wallet pay with spent notes`, async (t) => {
    const world = new Simulation(t);
    const phone = await overtaken(world);
    const gateways = ["first", ...Array.from({ length: silent }, (_, i) => `silent${i}`)];
    await phone.disk.write((purse) => ({ ...purse!, gateways }));
    await phone.start();
    phone.network = (call) =>
      new Promise((resolve) => setTimeout(resolve, 1500)).then(() => without(/^silent/)(call));
    await assert.rejects(world.run(phone.wallet.send(16n)), { code: 712 });
  });
}

test("a mint that comes back too late does not hide from a payer that its token is worthless", async (t) => {
  const world = new Simulation(t);
  const phone = await overtaken(world);
  phone.network = () => Promise.reject(new TypeError("no route"));
  await world.run((await phone.start()).wallet.resume());
  const payment = await world.run(phone.wallet.send(16n));
  phone.network = without(/^second/);
  const { number } = payment;
  assert.match(wordingOf(payment).warning!, /has not confirmed/);
  await world.pass(4 * NOTICES_WAIT_MS);
  assert.equal(wordingOf((await phone.purse()).operations[number]!).badge, "May not be paid");
  assert.equal(await phone.spendable(), 0n);
});

test("notes that arrive while a token is being made are checked too", async (t) => {
  const world = new Simulation(t);
  const [phone] = await overtakenInFlight(world);
  phone.network = SOUND;
  await assert.rejects(world.run(phone.wallet.send(100n)), { code: 712 });
});

test("and so are those that arrive while the spent ones are dropped", async (t) => {
  const world = new Simulation(t);
  const [phone, payer] = [await world.member(50n), await world.member(1000n)];
  const { token } = await world.run(payer.wallet.send(100n));
  phone.network = UNANSWERED;
  const pending = await world.run(phone.wallet.receive(token!));
  await world.run((await world.device(await phone.wallet.words())).wallet.resume());
  let checks = 0;
  phone.network = async (call) => {
    if (/(check|notices)$/.test(call.url) && ++checks === 2) await phone.wallet.finish(pending);
    return SOUND(call);
  };
  await assert.rejects(world.run(phone.wallet.send(100n)), { code: 712 });
});

test("and those that arrive while the notices are read", async (t) => {
  const world = new Simulation(t);
  const [phone, payer] = await overtakenInFlight(world);
  const [pending] = (await phone.wallet.overview()).operations;
  phone.network = SOUND;
  await world.run(phone.wallet.receive((await world.run(payer.wallet.send(1n))).token!));
  phone.network = async (call) => {
    if (/(check|notices)$/.test(call.url)) await phone.wallet.finish(pending!);
    return SOUND(call);
  };
  await assert.rejects(world.run(phone.wallet.send(100n)), { code: 712 });
});

test("a notice that another tab has acted on still covers notes that come late", async (t) => {
  const world = new Simulation(t);
  const [phone, payer] = [await world.member(50n), await world.member(1000n)];
  const { token } = await world.run(payer.wallet.send(100n));
  phone.network = UNANSWERED;
  const pending = await world.run(phone.wallet.receive(token!));
  await world.run((await world.device(await phone.wallet.words())).wallet.resume());
  phone.network = async (call) => {
    phone.network = SOUND;
    await phone.wallet.checkOvertaken();
    await phone.wallet.finish(pending);
    return SOUND(call);
  };
  await assert.rejects(world.run(phone.wallet.send(100n)), { code: 712 });
});

/** Returns the way to list the issued notes that the device has asked about since. */
function eavesdrop(world: Simulation, device: Device): () => string[] {
  const questions: Uint8Array[] = [];
  device.network = (call) => {
    if (!call.url.endsWith("/submit") && call.body instanceof Uint8Array) questions.push(call.body);
    return SOUND(call);
  };
  return () =>
    [...world.mint.issued.keys()].filter((it) => Buffer.concat(questions).includes(it, "hex"));
}

for (const noteFee of [0n, 1n])
  test(`an overtaken device tells collected tokens from those that the restore took, at a fee of ${noteFee}`, async (t) => {
    const world = new Simulation(t, { noteFee });
    const [ada, bo] = [await world.member(1000n), await world.member()];
    const payments = [];
    for (const amount of [16n, 16n, 24n]) payments.push(await world.run(ada.wallet.send(amount)));
    for (const { token } of payments.slice(1)) await world.run(bo.wallet.receive(token!));
    await world.run((await world.device(await ada.wallet.words())).wallet.resume());
    await world.run(ada.wallet.checkOvertaken());
    const ended = await Promise.all(payments.map((it) => ada.wallet.finish(it)));
    assert.deepEqual(
      ended.map(({ status }) => status),
      ["overtaken", "done", "done"],
    );
  });

test("it doubts a token if the restore has taken notes that it does not know", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await world.member(1000n), await world.member(8n)];
  const [left, collected] = [
    await world.run(ada.wallet.send(16n)),
    await world.run(ada.wallet.send(24n)),
  ];
  const { token } = await world.run(bo.wallet.send(8n));
  await world.run(bo.wallet.receive(collected.token!));
  await world.run((await world.copyOf(ada)).wallet.receive(token!));
  await world.run((await world.device(await ada.wallet.words())).wallet.resume());
  await world.run(ada.wallet.checkOvertaken());
  assert.equal((await ada.wallet.finish(left)).status, "overtaken");
});
