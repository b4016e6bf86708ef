// A browser that holds what earlier releases kept.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { deserialize } from "node:v8";
import { open } from "lmdb";
import { isWorthShowing } from "../app/outcomes.ts";
import { MemoryStore, Wallet } from "../core/index.ts";
import { NodeStore } from "../core/node.ts";
import { lengthened } from "../test/long-life.ts";
import { LocalFederation, TIMEOUT_MS } from "./federation.ts";
import { launch, Phone } from "./phone.ts";
import { serveWallet } from "./site.ts";

test("an earlier release's data opens whole, down to its oldest line", async (t) => {
  const mint = new LocalFederation();
  t.after(() => mint.stop());
  const [browser] = await Promise.all([launch(), mint.start()]);
  t.after(() => browser.close());
  const store = new MemoryStore();
  const old = await Wallet.join(store, mint.invite, { patienceMs: TIMEOUT_MS });
  await old.faucet(100n);
  await old.deposit(100n);
  const { token } = await old.send(1n);
  await old.receive(token!);
  const unclaimed = await old.send(2n);

  const phone = await Phone.open(browser, mint.walletUrl);
  await phone.keep(new Map([["purse", lengthened((await store.read())!, 130)]]));
  await phone.holds("98");
  const oldest = phone.page.locator('a[href="#history/1"]');
  assert.equal(await oldest.count(), 0);
  await phone.press("Show older");
  await oldest.waitFor();
  await phone.page.locator(`a[href="#history/${unclaimed.number}"]`).click();
  await phone.press("Take it back");
  await phone.press("Yes, take it back");
  await phone.sees("Taken back");
  await phone.page.reload();
  await phone.receive(token!, /had this token before/);
  await phone.holds("100");
});

test("the records that release c2d3a44 wrote show the same in a browser as in Node", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "harbormint-records-"));
  const [browser, site] = await Promise.all([launch(), serveWallet()]);
  t.after(() => (rmSync(folder, { recursive: true }), site.close(), browser.close()));
  execFileSync("tar", ["-xf", "../lab/fixtures/c2d3a44.tar.xz", "-C", folder, "stores/payer"]);
  const path = join(folder, "stores/payer");
  const database = open<Buffer, string>({ path, encoding: "binary" });
  const records = new Map(
    database.getRange().map(({ key, value }) => [key, deserialize(value)] as const),
  );
  await database.close();
  assert.equal(records.get("purse").version, 2);
  const store = new NodeStore(path);
  const { balance, operations, address } = await (await Wallet.open(store))!.overview();
  await store.close();

  const phone = await Phone.open(browser, site.url);
  await phone.page.route(
    (url) => !url.href.startsWith(site.url),
    (route) => route.abort(),
  );
  await phone.keep(records);
  await phone.holds(`${balance.spendable}`);
  const lines = await phone.page.locator('.history a[href^="#history/"]').count();
  assert.deepEqual(
    [lines, await phone.address()],
    [operations.filter(isWorthShowing).length, address],
  );
  const { number, token } = operations.find((it) => it.token)!;
  await phone.page.goto(`${site.url}#history/${number}`);
  assert.equal(await phone.read("Token"), token);
});
