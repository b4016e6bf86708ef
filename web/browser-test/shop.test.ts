// The example shop hands over the goods for every payment that it gets, and once.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, readdirSync, renameSync, rmSync } from "node:fs";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { build } from "esbuild";
import { MemoryStore, RequestText, Wallet } from "../core/index.ts";
import { NodeStore } from "../core/node.ts";
import { LocalFederation, TIMEOUT_MS } from "./federation.ts";

/** Makes a shop stand still in the middle of its first hand-over. */
const FREEZE = `data:text/javascript,
  const { log } = console;
  console.log = (line) => (log(line), /^order/.test(line) && process.kill(process.pid, "SIGSTOP"));`;

test("an order is handed over unasked, and only once", { timeout: TIMEOUT_MS }, async (t) => {
  const mint = new LocalFederation();
  t.after(() => mint.stop());
  const [outfile, folder] = [resolve(`.build/shop-${process.pid}.js`), join(mint.folder, "till")];
  const alias = { "harbormint-web": "./core/index.ts", "harbormint-web/node": "./core/node.ts" };
  const forNode = { bundle: true, platform: "node", format: "esm", packages: "external" } as const;
  await Promise.all([
    mint.start(),
    build({ entryPoints: ["examples/shop.ts"], outfile, alias, ...forNode }),
  ]);
  const ada = await Wallet.join(new MemoryStore(), mint.invite, { patienceMs: TIMEOUT_MS });
  await ada.faucet(5000n);
  await ada.deposit(5000n);

  // The shop's last run ended with a token written down, while the mint was out of reach.
  const store = new NodeStore(folder);
  await Wallet.join(store, mint.invite, { patienceMs: TIMEOUT_MS });
  cpSync(folder, `${folder}.backup`, { recursive: true });
  const cutOff = { fetch: () => Promise.reject(new Error("no network")), patienceMs: 1 };
  const last = (await Wallet.open(store, cutOff))!;
  const request = last.request({ amount: 1999n, id: "A-1", deliverTo: "http://127.0.0.1/pay" });
  const { token } = await ada.send(1999n);
  const { answer } = await last.takeDelivery({ request, token });
  assert.equal(answer.status, "pending");
  await store.close();

  const start = async (...options: string[]) => {
    const shop = spawn(process.execPath, [...options, outfile, folder, mint.invite, "0"], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    t.after(() => shop.kill("SIGKILL"));
    const lines = createInterface(shop.stdout)[Symbol.asyncIterator]();
    const line = async () => (await lines.next()).value as string;
    return { shop, line, url: await line() };
  };
  const frozen = await start("--import", FREEZE);
  assert.equal(await frozen.line(), "order A-1 is paid");
  // To a second shop on the store, that one may as well have been killed.
  const { shop, line, url } = await start();
  const again = { method: "POST", body: JSON.stringify({ request, token }) };
  assert.equal((await (await fetch(`${url}/pay`, again)).json()).status, "paid");
  const next = await (await fetch(url)).text();
  await ada.pay(next);
  const { id } = RequestText.parse(next).terms;
  assert.equal(await line(), `order ${id} is paid`);
  assert.deepEqual(new Set(readdirSync(join(folder, "orders"))), new Set(["A-1", id]));

  // A proxy may pass a body on in chunks, with no length.
  for (const [padding, status] of [
    [0, "paid"],
    [64 * 1024, "invalid"],
  ] as const) {
    const body = new Blob([again.body, " ".repeat(padding)]).stream();
    const chunked = { ...again, body, duplex: "half" };
    assert.equal((await (await fetch(`${url}/pay`, chunked)).json()).status, status);
  }
  frozen.shop.kill("SIGKILL");
  shop.kill();
  await once(shop, "exit");

  rmSync(folder, { recursive: true });
  renameSync(`${folder}.backup`, folder);
  const backup = await start();
  assert.equal((await (await fetch(`${backup.url}/pay`, again)).json()).status, "paid");
  const files = ["orders", "to-check"].map((name) => readdirSync(join(folder, name)));
  assert.deepEqual(files, [[], ["A-1"]]);
  backup.shop.kill();
  await once(backup.shop, "exit");
});
