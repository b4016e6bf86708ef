// What a member sees and pays, in Chromium, when the browser closes or clears the storage.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { Purse } from "../core/index.ts";
import { townWith } from "./suite.ts";
import { refuseToOpen } from "./unopenable.ts";

describe("a closed storage", () => {
  const town = townWith();
  const member = () => town.member("5,000");
  const { mint } = town;

  test("a till whose storage was closed on it carries on by itself", async () => {
    const [ada, shop] = await Promise.all([member(), member()]);
    await shop.setOffline(true);
    await shop.receive(await ada.send("500"), "Not final");
    await shop.page.evaluate(() => {
      const { transaction } = IDBDatabase.prototype;
      IDBDatabase.prototype.transaction = function (...values) {
        IDBDatabase.prototype.transaction = transaction;
        this.close();
        return transaction.apply(this, values);
      };
    });
    await shop.setOffline(false);
    await shop.holds("5,500");
  });

  for (const silent of ["transaction", "opening"] as const) {
    test(`a till carries on though its storage closes and one ${silent} is never answered`, async () => {
      const [ada, shop] = await Promise.all([member(), member()]);
      await shop.setOffline(true);
      await shop.receive(await ada.send("500"), "Not final");
      await shop.page.evaluate((silent) => {
        const [{ put }, { open }] = [IDBObjectStore.prototype, IDBFactory.prototype];
        IDBObjectStore.prototype.put = function (value: Partial<Purse> | undefined, key) {
          const { transaction } = this;
          const request = put.call(this, value, key);
          const receiving = value?.operations?.find(({ kind }) => kind === "receive");
          if (receiving?.status !== "done") return request;
          IDBObjectStore.prototype.put = put;
          if (silent === "transaction") transaction.oncomplete = transaction.onabort = null;
          else IDBFactory.prototype.open = () => ((IDBFactory.prototype.open = open), {} as never);
          request.onsuccess = () => {
            transaction.abort();
            transaction.db.close();
            transaction.db.dispatchEvent(new Event("close"));
          };
          return request;
        };
      }, silent);
      await shop.setOffline(false);
      await shop.holds("5,500");
    });
  }

  test("a redemption that has failed with its connection is not written when its turn comes", async () => {
    const ada = await member();
    await ada.askToRedeem("300");
    await ada.page.evaluate(() => {
      const { transaction } = IDBDatabase.prototype;
      IDBDatabase.prototype.transaction = function (...values) {
        if (values[1] === "readwrite") queueMicrotask(() => this.dispatchEvent(new Event("close")));
        return transaction.apply(this, values);
      };
    });
    await ada.press("Redeem it");
    await ada.sees(/^The browser cannot save/);
    await ada.page.reload();
    await ada.go();
    assert.equal(await ada.page.getByText("Redemption").count(), 0);
    await ada.holds("5,000");
  });

  test("a page whose storage cannot be opened warns against clearing it, and tries again", async () => {
    const ada = await member();
    await ada.page.addInitScript(refuseToOpen);
    await ada.page.reload();
    assert.match(await ada.page.locator(".notice").innerText(), /do not clear this site's data/);
    await ada.page.evaluate(() => void Object.assign(window, { isFull: false }));
    await ada.holds("5,000");
  });

  test("a tab that outlives the clearing of the site's data turns to the new wallet", async () => {
    const old = await member();
    await old.address();
    const browserItself = await old.page.context().newCDPSession(old.page);
    const { origin } = new URL(mint.walletUrl);
    await browserItself.send("Storage.clearDataForOrigin", { origin, storageTypes: "indexeddb" });
    await old.sees(/has been cleared/);

    const fresh = await old.newTab();
    await fresh.page.goto(mint.walletUrl);
    await fresh.page.reload();
    await fresh.press("Join the mint");
    await fresh.holds("0");
    assert.equal(await old.address(), await fresh.address());
  });
});
