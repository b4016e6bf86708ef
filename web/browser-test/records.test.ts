// A browser that holds a whole purse, as earlier releases kept it, with more history than a screen shows.

import assert from "node:assert/strict";
import { test } from "node:test";
import { MemoryStore, Wallet } from "../core/index.ts";
import { lengthened } from "../test/long-life.ts";
import { LocalFederation, PATIENCE_MS } from "./federation.ts";
import { launch, Phone } from "./phone.ts";

test("an earlier release's data opens whole, down to its oldest line", async (t) => {
  const mint = new LocalFederation();
  t.after(() => mint.stop());
  const [browser] = await Promise.all([launch(), mint.start()]);
  t.after(() => browser.close());
  const store = new MemoryStore();
  const old = await Wallet.join(store, mint.invite, { patienceMs: PATIENCE_MS });
  await old.faucet(100n);
  await old.deposit(100n);
  const { token } = await old.send(1n);
  await old.receive(token!);
  const unclaimed = await old.send(2n);

  const phone = await Phone.open(browser, mint.walletUrl);
  await phone.keep(lengthened((await store.read())!, 130));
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
