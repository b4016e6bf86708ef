// The npm package, as a shop's developer gets it: installed in an empty project, type-checked and run.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdirSync, readdirSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { promisify } from "node:util";
import { MemoryStore, verifyProof, Wallet } from "../core/index.ts";
import { NodeStore } from "../core/node.ts";
import { LocalFederation, TIMEOUT_MS } from "./federation.ts";

const run = promisify(execFile);

test(
  "the packed library takes a payment in an empty project",
  { timeout: TIMEOUT_MS },
  async (t) => {
    const mint = new LocalFederation();
    t.after(() => mint.stop());
    const cwd = join(mint.folder, "project");
    await Promise.all([mint.start(), install(cwd)]);

    const shop = spawn(process.execPath, ["shop.js", "till", mint.invite, "0"], {
      cwd,
      stdio: ["ignore", "pipe", "inherit"],
    });
    t.after(() => shop.kill());
    const lines = createInterface(shop.stdout)[Symbol.asyncIterator]();
    const request = await (await fetch((await lines.next()).value)).text();
    const ada = await Wallet.join(new MemoryStore(), mint.invite, { patienceMs: TIMEOUT_MS });
    await ada.faucet(5000n);
    await ada.deposit(5000n);
    const { proof } = await ada.pay(request);
    assert.equal((await lines.next()).value, `order ${verifyProof(ada.mint, proof!).id} is paid`);

    shop.kill("SIGKILL");
    await once(shop, "exit");
    const store = new NodeStore(join(cwd, "till"));
    const { spendable, pending } = (await (await Wallet.open(store))!.overview()).balance;
    await store.close();
    assert.equal(spendable + pending, 1999n);
  },
);

async function install(cwd: string): Promise<void> {
  mkdirSync(cwd);
  await run("npm", ["run", "package", "--", "--pack-destination", cwd]);
  const [packed] = readdirSync(cwd);
  writeFileSync(join(cwd, "package.json"), JSON.stringify({ type: "module" }));
  const quietly = ["--prefer-offline", "--ignore-scripts", "--no-audit", "--no-fund"];
  await run("npm", ["install", ...quietly, `./${packed}`], { cwd });
  cpSync(join(cwd, "node_modules/harbormint-web/examples/shop.ts"), join(cwd, "shop.ts"));
  const types = ["--types", "node", "--typeRoots", resolve("node_modules/@types")];
  const options = ["--strict", "--module", "nodenext", "--target", "es2023", ...types];
  await run(resolve("node_modules/.bin/tsc"), [...options, "shop.ts"], { cwd });
}
