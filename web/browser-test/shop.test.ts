// The example shop hands over the goods for every payment that it gets, and once.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { build } from "esbuild";
import { MemoryStore, RequestText, Wallet } from "../core/index.ts";
import { NodeStore } from "../core/node.ts";
import { LocalFederation, PATIENCE_MS } from "./federation.ts";

test("an order is seen though its payer never asks again", { timeout: PATIENCE_MS }, async (t) => {
  const mint = new LocalFederation();
  t.after(() => mint.stop());
  const [outfile, folder] = [resolve(`.build/shop-${process.pid}.js`), join(mint.folder, "till")];
  const alias = { "harbormint-web": "./core/index.ts", "harbormint-web/node": "./core/node.ts" };
  const forNode = { bundle: true, platform: "node", format: "esm", packages: "external" } as const;
  await Promise.all([
    mint.start(),
    build({ entryPoints: ["examples/shop.ts"], outfile, alias, ...forNode }),
  ]);
  const ada = await Wallet.join(new MemoryStore(), mint.invite, { patienceMs: PATIENCE_MS });
  await ada.faucet(5000n);
  await ada.deposit(5000n);

  // The shop's last run ended with a token written down, while the mint was out of reach.
  const store = new NodeStore(folder);
  await Wallet.join(store, mint.invite, { patienceMs: PATIENCE_MS });
  const cutOff = { fetch: () => Promise.reject(new Error("no network")), patienceMs: 1 };
  const last = (await Wallet.open(store, cutOff))!;
  const request = last.request({ amount: 1999n, id: "A-1", deliverTo: "http://127.0.0.1/pay" });
  const { token } = await ada.send(1999n);
  const { answer } = await last.takeDelivery({ request, token });
  assert.equal(answer.status, "pending");
  await store.close();

  const start = async () => {
    const shop = spawn(process.execPath, [outfile, folder, mint.invite, "0"], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    t.after(() => shop.kill());
    const lines = createInterface(shop.stdout)[Symbol.asyncIterator]();
    const line = async () => (await lines.next()).value as string;
    return { shop, line, url: await line() };
  };
  const { shop, line, url } = await start();
  assert.equal(await line(), "order A-1 is paid");
  const again = { method: "POST", body: JSON.stringify({ request, token }) };
  assert.equal((await (await fetch(`${url}/pay`, again)).json()).status, "paid");
  const next = await (await fetch(url)).text();
  await ada.pay(next);
  assert.equal(await line(), `order ${RequestText.parse(next).terms.id} is paid`);
  shop.kill();
  await once(shop, "exit");
});
