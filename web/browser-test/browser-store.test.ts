// The store alone, in Chromium, when the browser ends a transaction at the worst moments.

import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { build } from "esbuild";
import type { Browser, Page } from "playwright-core";
import { Code, type BrowserStore, type Get, type Problem } from "../core/index.ts";
import { STORAGE_TURN_MS_MAX } from "../core/limits.ts";
import { launch } from "./phone.ts";

/** What the page has. */
declare const store: BrowserStore;
declare const newest: IDBTransaction;

const SCRIPT = `
  import { BrowserStore } from "./core/wallet/store/browser-store.ts";
  window.store = new BrowserStore();
  const { transaction } = IDBDatabase.prototype;
  IDBDatabase.prototype.transaction = function (...values) {
    return (window.newest = transaction.apply(this, values));
  };`;

describe("the browser's store", () => {
  let [browser, page] = [] as unknown as [Browser, Page];
  const errors: Error[] = [];
  before(async () => (browser = await launch()));
  after(() => browser.close());

  beforeEach(async () => {
    const stdin = { contents: SCRIPT, resolveDir: "." };
    const { outputFiles } = await build({ stdin, bundle: true, write: false });
    page = await browser.newPage();
    page.on("pageerror", (error) => errors.push(error));
    await page.clock.install({ time: 0 });
    await page.clock.pauseAt(3_600_000);
    await page.route("**", (route) => route.fulfill({ contentType: "text/html", body: "" }));
    await page.goto("http://127.0.0.1/");
    await page.addScriptTag({ content: outputFiles[0]!.text });
  });

  // No timer may be left that throws later, nothing is written, and the store works again.
  afterEach(async () => {
    await page.clock.runFor(2 * STORAGE_TURN_MS_MAX);
    const found = await page.evaluate(() => store.look((get) => get(["key"])));
    await page.close();
    assert.deepEqual([errors.splice(0), found], [[], [undefined]]);
  });

  for (const call of ["look", "transact"] as const) {
    for (const isClosed of [true, false]) {
      const connection = isClosed ? "with its connection" : "alone";
      test(`a ${call} fails whose transaction ends ${connection}, and gets no event`, async () => {
        const failing = await page.evaluateHandle(
          async ({ call, isClosed }) => {
            await store.look(() => {});
            const earlier = newest;
            const changes = { replacesAll: false, records: new Map([["key", 1]]) };
            const code = store[call](() => changes).catch((error: Problem) => error.code);
            // Only promises lie between the call and its transaction, so that has not been served.
            for (let step = 0; newest === earlier && step < 100; step++) await Promise.resolve();
            newest.onabort = null;
            newest.abort();
            if (isClosed) newest.db.dispatchEvent(new Event("close"));
            return { code };
          },
          { call, isClosed },
        );
        await page.clock.runFor(STORAGE_TURN_MS_MAX);
        assert.equal(await failing.evaluate(async ({ code }) => await code), Code.storage);
      });
    }

    test(`a ${call} fails whose transaction ends between two reads`, async () => {
      const code = await page.evaluate((call) => {
        const work = (get: Get) => (newest.abort(), get(["key"]) as never);
        return store[call](work).catch((error: Problem) => error.code);
      }, call);
      assert.equal(code, Code.storage);
    });
  }

  test("a write fails whose transaction ends before its first record", async () => {
    const code = await page.evaluate(() => {
      const work = () => (newest.abort(), { replacesAll: false, records: new Map([["key", 1]]) });
      return store.transact(work).catch((error: Problem) => error.code);
    });
    assert.equal(code, Code.storage);
  });

  test("an opening fails whose transaction ends before the table is made", async () => {
    const code = await page.evaluate(() => {
      const { open } = IDBFactory.prototype;
      IDBFactory.prototype.open = function (...values) {
        IDBFactory.prototype.open = open;
        const opening = open.apply(this, values);
        opening.addEventListener("upgradeneeded", () => opening.transaction!.abort());
        return opening;
      };
      return store.look(() => {}).catch((error: Problem) => error.code);
    });
    assert.equal(code, Code.storage);
  });
});
