// Processes that share a `NodeStore` lose no write, however they come and go.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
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
    const folder = mkdtempSync(join(tmpdir(), "harbormint-sharing-"));
    t.after(() => rmSync(folder, { recursive: true }));
    const count = () =>
      promisify(execFile)(program, [...options, "--input-type=module", "-e", COUNTER, folder]);
    const ends = await Promise.allSettled(Array.from({ length: PROCESSES }, count));
    for (const end of ends) if (end.status === "rejected") throw end.reason;
    assert.deepEqual(await new NodeStore(folder).look((get) => get(["count"])), [
      PROCESSES * WRITES,
    ]);
  });
