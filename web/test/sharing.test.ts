// Processes that share a `NodeStore` lose no write, however they come and go.

import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { closeSync, mkdtempSync, openSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { promisify } from "node:util";
import { tryLock } from "fs-native-extensions";
import { NodeStore } from "../core/node.ts";

const [PROCESSES, WRITES] = [4, 500];

const COUNTER = `
  import { NodeStore } from "./.build/core/node.js";
  for (let i = 0; i < ${WRITES}; i++) {
    const store = new NodeStore(process.argv[1]);
    await store.transact((get) => ({ records: new Map([["count", (get(["count"])[0] ?? 0) + 1]]) }));
    await store.look((get) => get(["count"]));
    await store.close();
  }`;

for (const [where, program, ...options] of [
  ["side by side", process.execPath],
  [
    "in containers with one process id",
    "unshare",
    "--map-root-user",
    "--pid",
    "--fork",
    process.execPath,
  ],
] as const)
  test(`processes that open, write and close ${where} keep every write`, async (t) => {
    const folder = newFolder(t);
    const count = () =>
      promisify(execFile)(program, [...options, "--input-type=module", "-e", COUNTER, folder]);
    const ends = await Promise.allSettled(Array.from({ length: PROCESSES }, count));
    for (const end of ends) if (end.status === "rejected") throw end.reason;
    assert.deepEqual(await new NodeStore(folder).look((get) => get(["count"])), [
      PROCESSES * WRITES,
    ]);
  });

test("a write keeps what a process of release c2d3a44, which waits for no turn, commits meanwhile", async (t) => {
  const folder = newFolder(t);
  const store = new NodeStore(folder);
  const earlierRelease = `
    require("lmdb")
      .open({ path: process.argv[1], noSubdir: false, encoding: "binary", overlappingSync: false })
      .putSync("purse", require("node:v8").serialize(10));`;
  await store.transact((get) => {
    const [count = 0] = get(["purse"]) as [number?];
    if (count === 0) execFileSync(process.execPath, ["-e", earlierRelease, folder]);
    return { replacesAll: false, records: new Map([["purse", count + 1]]) };
  });
  assert.deepEqual(await store.look((get) => get(["purse"])), [11]);
});

test("each call lets the event loop turn, which frees the database that it closed", async (t) => {
  const store = new NodeStore(newFolder(t));
  const calls = {
    look: () => store.look((get) => get(["count"])),
    transact: () => store.transact(() => ({ replacesAll: false, records: new Map() })),
    refusal: () => assert.rejects(store.transact(() => assert.fail())),
  };
  for (const [name, call] of Object.entries(calls)) {
    let hasTurned = false;
    setImmediate(() => (hasTurned = true));
    await call();
    assert(hasTurned, name);
  }
});

test("a process that keeps its turn blocks no event loop, and is named after a while", async (t) => {
  const folder = newFolder(t);
  const turn = openSync(join(folder, "turn"), "a");
  assert(tryLock(turn));
  const store = new NodeStore(folder);
  await assert.rejects(
    store.look(() => {}),
    { code: 703 },
  );
  const writing = store.transact(() => ({ replacesAll: false, records: new Map([["count", 1]]) }));
  await new Promise((resolve) => setImmediate(resolve));
  closeSync(turn);
  await writing;
  assert.deepEqual(await store.look((get) => get(["count"])), [1]);
});

function newFolder(t: TestContext): string {
  const folder = mkdtempSync(join(tmpdir(), "harbormint-sharing-"));
  t.after(() => rmSync(folder, { recursive: true }));
  return folder;
}
