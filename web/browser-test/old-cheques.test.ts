// `harbormint shop` is lost between cashing and sweeping a cheque whose memo it cannot read.

import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { MemoryStore, Wallet } from "../core/index.ts";
import { ChequeText } from "../core/protocol/fixed-tags.ts";
import { Secrets } from "../core/wallet/seed.ts";
import { LocalFederation, TIMEOUT_MS, until } from "./federation.ts";

test("an order is paid only with its money, also by a cheque of release 0.5", async (t) => {
  const mint = new LocalFederation();
  t.after(() => mint.stop());
  await mint.start();

  // The shop's gateway kills it just as it hands in the cheque, and passes that on.
  let [memo, isCashed] = ["", false];
  const gateway = createServer(async (request, response) => {
    const body = request.method === "POST" ? await buffer(request) : undefined;
    const isCheque = !isCashed && memo !== "" && body?.includes(memo, 0, "hex");
    if (isCheque) await shop.kill();
    const url = new URL(request.url!, mint.node("gateway-0").url);
    const headers = { "Content-Type": request.headers["content-type"] ?? "" };
    const answer = await fetch(url, { method: request.method, headers, body }).catch(() => {});
    const bytes = await answer?.arrayBuffer().catch(() => {});
    response.writeHead(answer?.status ?? 502).end(bytes && Buffer.from(bytes));
    if (isCheque) isCashed = true;
  });
  await once(gateway.listen(0, "127.0.0.1"), "listening");
  t.after(() => gateway.close().closeAllConnections());
  const trap = `--gateway=http://127.0.0.1:${(gateway.address() as AddressInfo).port}`;
  const said = await mint.run("setup", "invite", "--federation=mint/federation.json", trap);
  const invite = /hminvite1\w+/.exec(said)![0];

  let shop = await openShop(mint, invite);
  const { request } = await shop.call("v1/orders", { id: "beans", amount: 125 });
  await shop.kill();
  // A copy's order stays open only if a backup has it.
  await mint.run("shop", "--data=shop", "backup", "books");
  const [folder, image] = [join(mint.folder, "shop"), join(mint.folder, "image")];
  cpSync(folder, image, { recursive: true });

  // As in 0.5, the memo is under the payer's own pad. The payer never hears from the shop.
  let token = "";
  const untilDelivery: typeof fetch = (url, options) => {
    if (typeof options?.body !== "string" || !options.body.includes("hmcheque"))
      return fetch(url, options);
    token = JSON.parse(options.body).token;
    return Promise.reject(new TypeError("offline"));
  };
  const options = { fetch: untilDelivery, isOffline: () => token !== "", patienceMs: TIMEOUT_MS };
  const payer = await Wallet.join(new MemoryStore(), mint.invite, options);
  await payer.faucet(500n);
  await payer.deposit(500n);
  const words = await payer.words();
  t.mock.method(
    Secrets,
    "ofSlot",
    (it: { federation: string }) => new Secrets(words, it.federation),
  );
  await payer.pay(request);
  memo = ChequeText.parse(token).memo;

  shop = await openShop(mint, invite);
  await shop.call("pay", { request, token }).catch(() => {});
  await until(() => isCashed);
  const putBack = async () => {
    rmSync(folder, { recursive: true });
    cpSync(image, folder, { recursive: true });
    await mint.wallet("shop/wallet", "restore");
    shop = await openShop(mint, invite);
    const { status } = await shop.call("v1/orders/beans");
    const { spendable, pending } = await shop.call("v1/balance");
    return [status, spendable + pending];
  };
  assert.deepEqual(await putBack(), ["open", 0]);

  // Once its payer is back it is paid, and stays so on the same image.
  await until(async () => (await shop.call("pay", { request, token })).status === "paid");
  await shop.kill();
  assert.deepEqual(await putBack(), ["paid", 125]);
});

async function openShop(mint: LocalFederation, invite: string) {
  const shop = mint.spawn("shop", "--data=shop", `--invite=${invite}`, "--listen=127.0.0.1:0");
  let log = "";
  shop.stderr.on("data", (line) => (log += line));
  const url = () => /shop listening.*(http:[^"\s]+\/).*\n/.exec(log)?.[1];
  await until(() => (assert.equal(shop.exitCode, null), url()));
  await until(async () => (await fetch(`${url()}ready`)).ok);
  const key = (await mint.run("shop", "--data=shop", "key", "add", `${shop.pid}`)).trim();
  return {
    kill: () => shop.kill("SIGKILL") && once(shop, "exit"),
    async call(path: string, body?: object) {
      const headers = { Authorization: `Bearer ${key}`, "Content-Type": "application/json" };
      const options = { method: body ? "POST" : "GET", headers, body: JSON.stringify(body) };
      const answer = await fetch(url() + path, options);
      assert(answer.ok, `${path}: ${await answer.clone().text()}`);
      return answer.json();
    },
  };
}
