// What a call reads and writes does not grow with the history, and every kind of store keeps all of it.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, statSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { serialize } from "node:v8";
import { Wallet, worth, type Get, type RecordStore } from "../core/index.ts";
import { NodeStore } from "../core/node.ts";
import { lengthened, storeWhole } from "./long-life.ts";
import { Simulation, type Device } from "./simulation.ts";

test("a payment moves as many bytes after 3,000 operations as after 200", async (t) => {
  const world = new Simulation(t);
  const [phone, payer] = [await world.member(1000n), await world.member(1000n)];
  await world.run(phone.wallet.send(5n));
  const { token } = await world.run(payer.wallet.send(100n));
  const moved: number[] = [];
  for (const count of [200, 3000]) {
    const store = storeIn(t);
    await storeWhole(store, lengthened(await phone.purse(), count));
    const meter = new Meter(store);
    const wallet = (await Wallet.open(meter, { ...phone.options(), isOffline: () => true }))!;
    await wallet.confirmBackup();
    meter.bytes = 0;
    await wallet.accept(token!);
    await world.run(wallet.send(1n));
    await wallet.overview();
    await wallet.history({ before: 50, count: 10 });
    moved.push(meter.bytes);
  }
  assert(moved[1]! < 1.05 * moved[0]!, `${moved.join(" and ")} bytes`);
});

test("a till at a mint with a fee sells at a flat cost, and can still use all its notes", async (t) => {
  const world = new Simulation(t, { noteFee: 1n });
  const [phone, payer] = [await world.member(), await world.member(20_000n)];
  const meter = new Meter(storeIn(t));
  const till = await world.run(Wallet.join(meter, world.mint.invite, phone.options()));
  const { token } = await world.run(payer.wallet.send(7n));
  await world.run(till.faucet(100_000n));
  const moved: number[] = [];
  for (let sale = 0; sale < 60; sale++) {
    meter.bytes = 0;
    await world.run(till.deposit(1024n));
    moved.push(meter.bytes);
  }
  // The head fills and is emptied in turn, so the largest of many counts.
  const [early, late] = [Math.max(...moved.slice(0, 30)), Math.max(...moved.slice(30))];
  assert(late < 1.1 * early, `${early} and ${late} bytes`);
  assert.notEqual((await meter.look((get) => get(["pile/2"])))[0], undefined);

  const quote = await till.quoteToken(token!);
  await world.run(till.receive(token!));
  assert.equal((await till.overview()).balance.spendable, quote.spendable);
  const issued = [...world.mint.issued].filter(([serial]) => !world.mint.spent.has(serial));
  const all = worth(issued.map(([, note]) => note)) - (await payer.spendable());
  const { balance, offlineReach } = await till.overview();
  assert.deepEqual([balance.spendable, offlineReach], [all, all]);
  assert.equal((await till.quoteReissue()).amount, all);
  assert.equal((await till.quote("redeem", all)).spendable, 0n);
  const heir = await world.device(await till.words());
  await world.run(heir.wallet.resume());
  await world.run(till.checkOvertaken());
  assert.equal((await till.overview()).balance.spendable, 0n);
});

test("a whole purse of an earlier release becomes records, and forgets nothing", async (t) => {
  const world = new Simulation(t);
  const [phone, payer] = [await world.member(1000n), await world.member(1000n)];
  const { token } = await world.run(payer.wallet.send(100n));
  await world.run(phone.wallet.receive(token!));
  const payment = await world.run(phone.wallet.send(5n));
  const [store, whole] = [storeIn(t), lengthened(await phone.purse(), 300)];
  await storeWhole(store, whole);
  for (let opening = 0; opening < 2; opening++) {
    const wallet = await opened(store, phone);
    assert.deepEqual(await wallet.history({ count: Infinity }), whole.operations);
    await assert.rejects(wallet.accept(token!), { code: 715 });
  }
  const wallet = await opened(store, phone);
  assert.equal((await world.run(wallet.takeBack(payment))).status, "takenBack");
  assert.equal((await wallet.overview()).balance.spendable, 1100n);
});

test("a whole purse is not read again for each record that it becomes", async (t) => {
  const phone = await new Simulation(t).member(1000n);
  const [store, whole] = [storeIn(t), lengthened(await phone.purse(), 1000)];
  await storeWhole(store, whole);
  const bytesRead = () => Number(/rchar: (\d+)/.exec(readFileSync("/proc/self/io", "utf8"))![1]);
  const before = bytesRead();
  await (await opened(store, phone)).confirmBackup();
  const times = (bytesRead() - before) / serialize(whole).length;
  assert.notEqual((await store.look((get) => get(["operation/500"])))[0], undefined);
  assert(times < 20, `it was read ${times} times`);
});

test("other words leave no record of the empty wallet that they replace", async (t) => {
  const world = new Simulation(t);
  const [phone, store] = [await world.member(), storeIn(t)];
  const first = await world.run(Wallet.join(store, world.mint.invite, phone.options()));
  for (const amount of [1n, 2n, 3n]) await world.run(first.deposit(amount));
  assert.notDeepEqual(await store.look((get) => get(["operation/1"])), [undefined]);
  const options = { ...phone.options(), words: await phone.wallet.words(), replacesEmpty: true };
  await world.run(Wallet.join(store, world.mint.invite, options));
  assert.deepEqual(await store.look((get) => get(["operation/1"])), [undefined]);
  await assert.rejects(first.overview(), { code: 705 });
});

test("Node's store is private, and a change that throws leaves nothing", async (t) => {
  const folder = folderFor(t);
  const store = new NodeStore(join(folder, "new"));
  t.after(() => store.close());
  assert.equal(statSync(join(folder, "new")).mode & 0o777, 0o700);
  const records = new Map<string, unknown>().set("a", 1n).set("b", () => {});
  await assert.rejects(store.transact(() => ({ replacesAll: false, records })));
  assert.deepEqual(await store.look((get) => get(["a"])), [undefined]);
  assert.throws(() => new NodeStore(join(folder, "new", "data.mdb", "x")), { code: 704 });
});

test("transactions that share a flush see each other, and fail alone", async (t) => {
  const store = storeIn(t);
  const add = (more: number) =>
    store.transact((get) => {
      assert(more > 0);
      const sum = ((get(["sum"])[0] as number | undefined) ?? 0) + more;
      return { replacesAll: false, records: new Map([["sum", sum]]) };
    });
  const outcomes = await Promise.allSettled([add(1), add(-1), add(2)]);
  assert.deepEqual(
    outcomes.map(({ status }) => status),
    ["fulfilled", "rejected", "fulfilled"],
  );
  assert.deepEqual(await store.look((get) => get(["sum"])), [3]);
});

test("a payment moves as many bytes after three rotations as before them", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(1000n);
  const moved: number[] = [];
  for (const rotations of [0, 3]) {
    for (let i = 0; i < rotations; i++) world.mint.rotate();
    const meter = new Meter(storeIn(t));
    await storeWhole(meter, await phone.purse());
    await world.run((await opened(meter, phone)).checkOvertaken());
    const wallet = (await Wallet.open(meter, { ...phone.options(), isOffline: () => true }))!;
    assert.equal(wallet.mint.keysets.count, 1 + rotations);
    meter.bytes = 0;
    await world.run(wallet.send(1n));
    moved.push(meter.bytes);
  }
  assert(moved[1]! < 1.05 * moved[0]!, `${moved.join(" and ")} bytes`);
});

async function opened(store: RecordStore, device: Device): Promise<Wallet> {
  return (await Wallet.open(store, device.options()))!;
}

function folderFor(t: TestContext): string {
  const folder = mkdtempSync(join(tmpdir(), "harbormint-records-"));
  t.after(() => rmSync(folder, { recursive: true }));
  return folder;
}

function storeIn(t: TestContext): NodeStore {
  const store = new NodeStore(folderFor(t));
  t.after(() => store.close());
  return store;
}

class Meter implements RecordStore {
  bytes = 0;

  constructor(private readonly store: RecordStore) {}

  look: RecordStore["look"] = (work) => this.store.look((get) => work(this.#metered(get)));

  transact: RecordStore["transact"] = (work) =>
    this.store.transact((get) => this.#counted(work(this.#metered(get))));

  #metered(get: Get): Get {
    return (keys) => this.#counted(get(keys));
  }

  #counted<T>(value: T): T {
    this.bytes += serialize(value).length;
    return value;
  }
}
