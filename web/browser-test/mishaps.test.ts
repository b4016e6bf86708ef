// What a member sees and pays, in Chromium, when a payee, the network or the storage lets them down.

import assert from "node:assert/strict";
import { after, afterEach, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser } from "playwright-core";
import type { Operation, Purse } from "../core/index.ts";
import { InviteText, TokenText } from "../core/protocol/text.ts";
import { LocalFederation, until } from "./federation.ts";
import { launch, Phone } from "./phone.ts";

const mint = new LocalFederation();
let browser: Browser;
const bo = (...command: string[]) => mint.wallet("bo", ...command);

describe("mishaps", () => {
  before(async () => {
    [browser] = await Promise.all([launch(), mint.start()]);
    await bo("join", mint.invite);
  });
  after(() => Promise.all([browser.close(), mint.stop()]));
  afterEach(async () => {
    await Promise.all(browser.contexts().map((context) => context.close()));
    assert.deepEqual(Phone.errors, []);
  });

  test("a payee that has taken all but one unit is not called nobody", async () => {
    const ada = await member();
    const whole = TokenText.parse(await ada.send("1025"));
    const notes = whole.notes.filter(({ denomination }) => denomination > 0);
    assert.match(await bo("receive", TokenText.format({ ...whole, notes })), /1,?024/);

    await ada.press("See if it is collected");
    await ada.sees(/^Nobody ha|spent/);
    const shown = await ada.page.locator("main").innerText();
    assert.match(shown, /1,024 of 1,025 is spent/);
    assert.doesNotMatch(shown, /Nobody ha/);
  });

  test("a redemption that was left while it waited is either shown or dropped", async () => {
    const ada = await member();
    const account = /hmaddr1\w+/.exec(await bo("account"))![0];
    await leavesAndTriesAgain(ada, "Redemption", () => ada.redeem("300", account));
  });

  test("a locked payment that was left while it waited is either shown or dropped", async () => {
    const ada = await member();
    const address = /hmpayee1\w+/.exec(await bo("address"))![0];
    await leavesAndTriesAgain(ada, "Sent, locked", async () => {
      await ada.go("Send");
      await ada.type("Amount", "300");
      await ada.page.getByRole("checkbox").check();
      await ada.type("The payee's address", address);
      await ada.press("Lock and show the payment");
      await ada.press("Send it");
    });
  });

  test("a payment that waits while the phone is put away is dropped, and says so", async () => {
    const ada = await member();
    const release = await stall(ada, () => ada.redeem("300"));
    await ada.page.evaluate(() => {
      Object.defineProperty(document, "hidden", { value: true });
      document.dispatchEvent(new Event("visibilitychange", { bubbles: true }));
    });
    release();
    await ada.sees(/^Done|^Waiting|^You left/);
    assert.match(await ada.page.locator("main").innerText(), /so it was not done/);
    await ada.holds("5,000");
  });

  test("a payment that ends after its screen was left does not pull the member back", async () => {
    const ada = await member();
    let isHeld = true;
    await ada.page.route("**/submit", (route) =>
      until(() => !isHeld).then(() => route.continue().catch(() => {})),
    );
    const sent = ada.page.waitForRequest("**/submit");
    await ada.redeem("300");
    await sent;
    await ada.go();
    await ada.sees("Waiting");
    isHeld = false;
    await ada.page.getByText("Waiting", { exact: true }).waitFor({ state: "detached" });
    assert.equal(await ada.page.evaluate(() => location.hash), "");
  });

  test("a token is reissued while a restore waits for the reserve", async () => {
    const [ada, shop] = await Promise.all([member(), member()]);
    await shop.page.route(`${mint.node("reserve").url}/**`, (route) => route.abort());
    await shop.go("Backup and settings");
    await shop.page.getByText("Restore this wallet").click();
    await shop.press("Restore");
    await shop.press("Move it here");
    await shop.go();
    await shop.sees("Asking the reserve about your deposits…");
    await shop.setOffline(true);
    await shop.receive(await ada.send("500"), "Not final");
    await shop.setOffline(false);
    await shop.holds("5,500");
    await shop.sees("Asking the reserve about your deposits…");
  });

  test("a link to another mint is not passed over in silence", async () => {
    const ada = await member();
    const other = InviteText.format({
      ...InviteText.parse(mint.invite),
      fingerprint: "00".repeat(32),
    });
    await ada.page.goto(mint.walletUrl);
    await ada.page.getByLabel("Balance").waitFor();
    await ada.page.goto(mint.walletUrl.replace(mint.invite, other));
    await ada.sees(/^This link is not the invite that your wallet/);
  });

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

  test("a token that the member has taken back is not said to be claimed by the payee", async () => {
    const ada = await member();
    await ada.receive(await ada.send("40"), /Done|Taken back/);
    await ada.go(/^Sent/);
    await ada.page.getByRole("status").first().waitFor();
    assert.doesNotMatch(await ada.page.locator("main").innerText(), /The payee has collected it/);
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

/** Runs in the page. No database can be opened while `window.isFull`. */
function refuseToOpen(isFull: boolean | void = true): void {
  const { open } = IDBFactory.prototype;
  Object.assign(window, { isFull });
  IDBFactory.prototype.open = function (...values) {
    if (Reflect.get(window, "isFull")) throw new DOMException("It is full.", "QuotaExceededError");
    return open.apply(this, values);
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

/** The network stalls. She leaves the spinner, and pays again only if her history has no payment. */
async function leavesAndTriesAgain(ada: Phone, title: string, pay: () => Promise<void>) {
  const release = await stall(ada, pay);
  await ada.page.getByRole("link", { name: "Back to the wallet" }).first().click();
  await ada.page.getByLabel("Balance").waitFor();
  const rows = ada.page.getByRole("listitem").filter({ hasText: title });
  if ((await rows.count()) === 0) await pay();
  release();

  await ada.page
    .getByText(/^Receipt$/)
    .or(rows)
    .first()
    .waitFor();
  await sleep(3000);
  await ada.go();
  assert.equal(await rows.count(), 1, await ada.page.locator("main").innerText());
}

function member(): Promise<Phone> {
  return Phone.member(browser, mint.walletUrl, "5,000");
}

/** Holds back every call to the mint. Returns once `act` has made one, with the way to let them go. */
async function stall({ page }: Phone, act: () => Promise<void>): Promise<() => void> {
  let [isStalled, calls] = [true, 0];
  await page.route(/\/(check|notices|submit)$/, async (route) => {
    calls++;
    await until(() => !isStalled);
    await route.continue().catch(() => {});
  });
  await act();
  await until(() => calls > 0);
  return () => (isStalled = false);
}
