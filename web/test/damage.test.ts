// Stored data that is damaged is refused, and never taken for another wallet or for none.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { serialize } from "node:v8";
import { open } from "lmdb";
import { Wallet } from "../core/index.ts";
import { NodeStore } from "../core/node.ts";
import { split } from "../core/wallet/store/past.ts";
import { Simulation } from "./simulation.ts";

const DAMAGED = { code: 704, message: /damaged/ };
const PAGE_BYTES = 4096;

test("words that have changed in a store are refused", async (t) => {
  const phone = await new Simulation(t).member();
  await phone.disk.write((purse) => ({ ...purse!, words: `X${purse!.words.slice(1)}` }));
  await assert.rejects(phone.start(), DAMAGED);
});

test("a flipped bit in any key or value is noticed by whoever asks for that record", async (t) => {
  const [keys, bytes] = await storedFile(t);
  for (const key of keys)
    for (const text of [key, valueOf(key)])
      for (const [place, bit] of [
        [0, 1],
        [0, 16],
        [text.length - 1, 2],
      ] as const) {
        const rotten = Buffer.from(bytes);
        for (let at = -1; (at = bytes.indexOf(text, at + 1)) >= 0;) rotten[at + place]! ^= bit;
        const store = new NodeStore(folderWith(t, rotten));
        await assert.rejects(
          store.look((get) => get([key])),
          DAMAGED,
          text,
        );
        await store.close();
      }
});

test("a flipped bit in a key that only guides the search hides no record", async (t) => {
  const [keys, bytes] = await storedFile(t);
  const guides = keys.filter((key) => bytes.indexOf(key) < bytes.lastIndexOf(key));
  assert(guides.length > 0);
  for (const guide of guides)
    for (const at of [bytes.indexOf(guide), bytes.lastIndexOf(guide)])
      for (const bit of [1, 16]) {
        const rotten = Buffer.from(bytes);
        rotten[at]! ^= bit;
        const store = new NodeStore(folderWith(t, rotten));
        for (const key of keys)
          await store
            .look((get) => get([key]))
            .then(
              (values) => assert.deepEqual(values, [valueOf(key)]),
              (error) => assert.match(error.message, DAMAGED.message),
            );
      }
});

test("a flipped bit in a page's count of records hides none", async (t) => {
  const [keys, bytes] = await storedFile(t);
  const [last, countAt] = [keys.at(-1)!, 20];
  const at = Math.floor(bytes.indexOf(last) / PAGE_BYTES) * PAGE_BYTES + countAt;
  bytes[at]! &= bytes[at]! - 1;
  const store = new NodeStore(folderWith(t, bytes));
  await assert.rejects(
    store.look((get) => get([last])),
    DAMAGED,
  );
});

// `FLIP_STEP=1 npm test` flips every bit of the file.
test("no flipped bit gives a running program an old record or none, or ends it", async (t) => {
  const [keys, first] = await storedFile(t);
  const folder = folderWith(t, first);
  const [store, file] = [new NodeStore(folder), join(folder, "data.mdb")];
  const changes = (round: number) =>
    new Map([keys[0]!, keys.at(-1)!, "large"].map((key, i) => [key, `${round}`.repeat(70 ** i)]));
  const write = (round: number) =>
    store.transact(() => ({ replacesAll: false, records: changes(round) }));
  const holds = async (round: number) => {
    const all = new Map([...keys.map((key) => [key, valueOf(key)] as const), ...changes(round)]);
    for (const some of [[keys[0]!], [keys.at(-1)!], [...all.keys()]]) {
      const values = await store.look((get) => get(some));
      assert.deepEqual(
        values,
        some.map((key) => all.get(key)),
      );
    }
  };
  for (const round of [1, 2, 3, 4]) await write(round);
  const bytes = readFileSync(file);
  for (let bit = 0; bit < 8 * bytes.length; bit++) {
    const isHeader = (bit >> 3) % PAGE_BYTES < (bit >> 3 < 2 * PAGE_BYTES ? 160 : 28);
    if (bit % Number(process.env["FLIP_STEP"] ?? (isHeader ? 1 : 251)) > 0) continue;
    const rotten = Buffer.from(bytes);
    rotten[bit >> 3]! ^= 1 << (bit % 8);
    writeFileSync(file, rotten);
    try {
      await holds(4);
      await write(5);
      await holds(5);
    } catch (error) {
      assert.match((error as Error).message, DAMAGED.message, `bit ${bit}: ${String(error)}`);
    }
  }
});

test("a sound store is never called damaged, even if a kill has cut a commit short", async (t) => {
  const [world, folder, held] = [new Simulation(t), folderWith(t), new Map<string, string>()];
  const [store, file] = [new NodeStore(folder), join(folder, "data.mdb")];
  const anyKey = () => `seen/${world.below(3000)}`.padEnd(70, "k");
  for (let round = 0; round < Number(process.env["COMMITS"] ?? 150); round++) {
    const some = Array.from({ length: 1 + world.below(round % 10 ? 8 : 400) }, anyKey);
    const sized = () => "v".repeat(world.below([10, 2500, 40_000][world.below(3)]!));
    const records = new Map(some.map((key) => [key, sized()]));
    const [replacesAll, isKilled] = [world.below(60) === 0, world.below(6) === 0];
    const metas = isKilled && readFileSync(file).subarray(0, 2 * PAGE_BYTES);
    await store.transact(() => ({ replacesAll, records }));
    if (metas) writeFileSync(file, metas, { flag: "r+" });
    if (replacesAll && !isKilled) held.clear();
    if (!isKilled) for (const [key, value] of records) held.set(key, value);
    const asked = [...some, anyKey(), anyKey(), "a", "z"];
    assert.deepEqual(
      await new NodeStore(folder).look((get) => get(asked)),
      asked.map((key) => held.get(key)),
    );
  }
});

test("a file that is cut short anywhere is refused", async (t) => {
  const [, bytes] = await storedFile(t);
  for (let size = 0; size < bytes.length; size += 1024)
    assert.throws(() => new NodeStore(folderWith(t, bytes.subarray(0, size))), DAMAGED);
});

test("a sound file opens, though its last pages were never written", async (t) => {
  const folder = folderWith(t);
  const database = open({ path: folder, noSubdir: false, encoding: "binary" });
  for (let round = 0; round < 5; round++) database.putSync("kept", serialize(round));
  database.transactionSync(() => {
    for (let i = 0; i < 200; i++) database.putSync(`${i}`, Buffer.alloc(1000));
    for (let i = 0; i < 200; i++) database.removeSync(`${i}`);
  });
  const { lastPageNumber, pageSize } = database.getStats() as Record<string, number>;
  await database.close();
  assert(readFileSync(join(folder, "data.mdb")).length <= lastPageNumber! * pageSize!);
  const store = new NodeStore(folder);
  assert.deepEqual(await store.look((get) => get(["kept", "trial"])), [4, undefined]);
  await store.close();
});

test("a backup that LMDB has compacted opens", async (t) => {
  const [[keys, bytes], copy] = [await storedFile(t), folderWith(t)];
  const database = open({ path: folderWith(t, bytes), noSubdir: false, encoding: "binary" });
  for (let round = 0; round < 5; round++) database.putSync("kept", serialize(round));
  database.putSync("large", serialize("v".repeat(9000)));
  await database.backup(copy, true);
  await database.close();
  const store = new NodeStore(copy);
  assert.deepEqual(await store.look((get) => get(["large"])), ["v".repeat(9000)]);
  await store.transact(() => ({ replacesAll: false, records: new Map([["new", 1]]) }));
  assert.deepEqual(await store.look((get) => get([...keys, "kept", "new"])), [
    ...keys.map(valueOf),
    4,
    1,
  ]);
});

test("records of release c2d3a44 open, and the locks that it had found pay their requests", async (t) => {
  const world = new Simulation(t);
  const [old, stall] = [await world.member(1000n), await world.member()];
  const request = stall.wallet.request({ amount: 100n });
  await world.run(old.wallet.pay(request));
  const heir = await world.device(await old.wallet.words());
  await world.run(heir.wallet.resume());
  const [folder, records] = [folderWith(t), split(await heir.purse())];
  Object.assign(records.get("purse")!, { version: 2 });
  const database = open({ path: folder, noSubdir: false, encoding: "binary" });
  for (const [key, value] of records)
    if (!key.startsWith("locked/")) database.putSync(key, serialize(value));
  await database.close();

  for (let times = 0; times < 2; times++) {
    const store = new NodeStore(folder);
    const wallet = (await Wallet.open(store, heir.options()))!;
    assert.deepEqual(await wallet.history(), await heir.wallet.history());
    await assert.rejects(world.run(wallet.pay(request)), { code: 731 });
    await store.close();
  }
});

const valueOf = (key: string) => `the value of ${key.toUpperCase()}, `.repeat(3);

/** A store's file of several pages, and its keys. */
async function storedFile(t: TestContext): Promise<[string[], Buffer]> {
  const keys = Array.from({ length: 60 }, (_, i) => `paid/${100 + i}`);
  const folder = folderWith(t);
  const store = new NodeStore(folder);
  const records = new Map(keys.map((key) => [key, valueOf(key)]));
  await store.transact(() => ({ replacesAll: false, records }));
  await store.close();
  return [keys, readFileSync(join(folder, "data.mdb"))];
}

function folderWith(t: TestContext, bytes?: Buffer): string {
  const folder = mkdtempSync(join(tmpdir(), "harbormint-damage-"));
  t.after(() => rmSync(folder, { recursive: true }));
  if (bytes) writeFileSync(join(folder, "data.mdb"), bytes);
  return folder;
}
