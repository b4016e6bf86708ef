// What a member sees and pays, in Chromium, when the storage is full or aborts a commit.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { Operation, Purse } from "../core/index.ts";
import { until } from "./federation.ts";
import { Phone } from "./phone.ts";
import { townWith } from "./suite.ts";
import { refuseToOpen } from "./unopenable.ts";

describe("a full storage", () => {
  const town = townWith();
  const member = () => town.member("5,000");

  test("a redemption that is made is not shown as an error above its own button", async () => {
    const ada = await member();
    await ada.askToRedeem("300");
    // The storage fills up after the request has left, and before its receipt is written down.
    await ada.page.route(
      "**/submit",
      async (route) => {
        await ada.page.evaluate(() => {
          const { put } = IDBObjectStore.prototype;
          IDBObjectStore.prototype.put = () => {
            IDBObjectStore.prototype.put = put;
            throw new DOMException("The quota has been exceeded.", "QuotaExceededError");
          };
        });
        await route.continue();
      },
      { times: 1 },
    );
    await ada.press("Redeem it");
    await ada.page
      .getByRole("alert")
      .or(ada.page.getByText(/Waiting|Done/))
      .first()
      .waitFor();
    const shown = await ada.page.locator("main").innerText();
    const again = ada.page.getByRole("button", { name: "Redeem", disabled: false });
    const invitesRepeat = (await again.count()) > 0 && !/do not do it again/.test(shown);
    await ada.holds("4,700");
    assert(!invitesRepeat, shown);
  });

  test("with a storage that stays full, a new payment is refused and an old one waits", async () => {
    const ada = await member();
    const put = await ada.page.evaluateHandle(() => IDBObjectStore.prototype.put);
    const fill = () =>
      ada.page.evaluate(() => {
        IDBObjectStore.prototype.put = () => {
          throw new DOMException("The quota has been exceeded.", "QuotaExceededError");
        };
      });
    await ada.page.route("**/submit", (route) => fill().then(() => route.continue()), { times: 1 });
    await ada.redeem("300");
    await ada.sees("Waiting");
    await ada.redeem("300");
    await ada.sees(/^The browser cannot save the wallet/);
    await ada.go();
    await ada.sees(/What is waiting goes on once it can/);
    await put.evaluate((put) => void (IDBObjectStore.prototype.put = put));
    await ada.page.getByText("Waiting", { exact: true }).waitFor({ state: "detached" });
    await ada.holds("4,700");
  });

  test("a page that is opened with a full storage shows the backup, and no token until it can write", async () => {
    const ada = await member();
    const token = await ada.send("40");
    await ada.page.addInitScript(() => {
      const { put } = IDBObjectStore.prototype;
      IDBObjectStore.prototype.put = function (...values) {
        if (!("hasRoom" in window)) throw new DOMException("It is full.", "QuotaExceededError");
        return put.apply(this, values);
      };
      // Only the button is to try again.
      Object.assign(window, { setInterval: () => 0 });
    });
    await ada.setOffline(true);
    await ada.page.reload();
    await ada.sees(/^The browser cannot save the wallet|^Not seen collected/);
    assert.equal(await ada.page.getByLabel("Token").count(), 0);
    await ada.press("Show the backup");
    await ada.page.getByLabel("Words").waitFor();

    await ada.page.evaluate(() => void Object.assign(window, { hasRoom: true }));
    await ada.press("Try again");
    await ada.go(/^Sent/);
    assert.equal(await ada.read("Token"), token);
  });

  test("a page that is opened while every commit is aborted shows the backup, and tries again", async () => {
    const ada = await member();
    await ada.go(/Backup/);
    const words = await showWords(ada);
    await ada.page.addInitScript(abortCommits);
    await ada.page.reload();
    assert.match(await ada.page.locator(".notice").innerText(), /^The browser cannot save/);
    assert.equal(await showWords(ada), words);
    await ada.page.evaluate(() => void Object.assign(window, { isFull: false }));
    await ada.holds("5,000");
  });

  test("a page whose commits are aborted from some time on shows the backup", async () => {
    const ada = await member();
    await ada.go(/Backup/);
    const words = await showWords(ada);
    await ada.page.evaluate(abortCommits);
    await ada.redeem("300");
    await ada.page.getByRole("alert").waitFor();
    await ada.page.evaluate(() => void (location.hash = ""));
    await ada.sees(/do not clear this site's data/);
    assert.equal(await showWords(ada), words);
  });

  test("a redemption whose commit is called aborted, and counts, is shown as made", async () => {
    const ada = await member();
    await misreportCommit(ada, "redeem", "counts");
    await ada.redeem("300");
    await ada.sees(/^Done$|^The browser cannot save/);
    assert.equal(await ada.page.getByRole("alert").count(), 0);
    await ada.holds("4,700");
  });

  test("a redemption whose commit is aborted, and does not count, has failed", async () => {
    const ada = await member();
    await misreportCommit(ada, "redeem", "is lost");
    await ada.redeem("300");
    await ada.sees(/^The browser cannot save/);
    await ada.page.reload();
    await ada.holds("5,000");
  });

  for (const [kind, balance] of [
    ["redeem", "4,700"],
    ["receive", "5,000"],
  ] as const) {
    test(`a ${kind} whose commit cannot be settled is not called failed`, async () => {
      const ada = await member();
      const token = kind === "receive" ? await ada.send("40") : "";
      await misreportCommit(ada, kind, "counts, and the storage closes");
      await (kind === "redeem" ? ada.redeem("300") : ada.receive(token, /storage/));
      assert.match(await ada.page.getByRole("alert").innerText(), /Do not repeat it/);
      await ada.page.evaluate(() => void (location.hash = ""));
      await ada.sees(/do not clear this site's data/);
      assert.equal(await ada.page.getByText("History").count(), 0);
      await ada.page.evaluate(() => void Object.assign(window, { isFull: false }));
      await ada.holds(balance);
    });
  }

  test("former words that cannot be forgotten stay, and the screen says why", async () => {
    const ada = await town.member();
    await ada.page.evaluate(async () => {
      const opening = indexedDB.open("harbormint");
      await new Promise((resolve) => (opening.onsuccess = resolve));
      const table = opening.result.transaction("wallet", "readwrite").objectStore("wallet");
      const head = table.get("purse");
      head.onsuccess = () => table.put({ ...head.result, formerWords: ["old words"] }, "purse");
      await new Promise((resolve) => (table.transaction.oncomplete = resolve));
    });
    await ada.go(/Backup/);
    await showWords(ada);
    await ada.page.getByText("Wallets that were here before").click();
    await ada.page.evaluate(() => {
      const { put } = IDBObjectStore.prototype;
      IDBObjectStore.prototype.put = function (value: Partial<Purse> | undefined, key) {
        if (value?.formerWords?.length !== 0) return put.call(this, value, key);
        IDBObjectStore.prototype.put = put;
        throw new DOMException("It is full.", "QuotaExceededError");
      };
    });
    await ada.press("Forget them");
    const alert = ada.page.getByRole("alert");
    await until(async () => Phone.errors.length + (await alert.count()));
    assert.deepEqual(Phone.errors, []);
    assert.match(await alert.innerText(), /^The browser cannot save/);
    await ada.sees("old words");
    await ada.press("Forget them");
    await ada.page.getByText("old words").waitFor({ state: "detached" });
  });
});

async function showWords(ada: Phone): Promise<string> {
  await ada.press("Show the backup");
  return ada.page.getByLabel("Words").innerText();
}

/** Runs in the page. While `window.isFull` every write is aborted, as Chromium does over its quota. */
function abortCommits(): void {
  const { put } = IDBObjectStore.prototype;
  Object.assign(window, { isFull: true });
  IDBObjectStore.prototype.put = function (...values) {
    const request = put.apply(this, values);
    if (Reflect.get(window, "isFull")) request.onsuccess = () => this.transaction.abort();
    return request;
  };
}

/** The write that begins the next such operation is reported as aborted, as Chromium does if its sync fails. */
async function misreportCommit(
  { page }: Phone,
  kind: Operation["kind"],
  fate: "is lost" | "counts" | "counts, and the storage closes",
): Promise<void> {
  await page.evaluate(refuseToOpen, false);
  await page.evaluate(
    ({ kind, fate }) => {
      const { put } = IDBObjectStore.prototype;
      IDBObjectStore.prototype.put = function (value: Partial<Purse> | undefined, key) {
        const { transaction } = this;
        const request = put.call(this, value, key);
        if (value?.operations?.at(-1)?.kind !== kind) return request;
        IDBObjectStore.prototype.put = put;
        if (fate === "is lost") request.onsuccess = () => transaction.abort();
        transaction.oncomplete = () => {
          Object.assign(window, { isFull: fate !== "counts" });
          transaction.dispatchEvent(new Event("abort"));
        };
        return request;
      };
    },
    { kind, fate },
  );
}
