// The screens tell a member what the wallet knows, and no more. Each test has members of its own.

import assert from "node:assert/strict";
import { after, afterEach, before, describe, test } from "node:test";
import type { Browser } from "playwright-core";
import { InviteText, type Purse } from "../core/index.ts";
import { LocalFederation, until } from "./federation.ts";
import { launch, Phone, photograph } from "./phone.ts";

const mint = new LocalFederation();
let browser: Browser;

describe("what the screens say", () => {
  before(async () => ([browser] = await Promise.all([launch(), mint.start()])));
  after(() => Promise.all([browser.close(), mint.stop()]));
  afterEach(async () => {
    await Promise.all(browser.contexts().map((context) => context.close()));
    assert.deepEqual(Phone.errors, []);
  });

  test("a phone that a restore has overtaken says so, and not that it has paid", async () => {
    const [old, bo] = await Promise.all([member("1,000"), member()]);
    const words = await old.words();
    await old.setOffline(true);
    await restoreElsewhere(words);
    await bo.receive(await old.send("100"), /^This money was already spent/);

    await old.setOffline(false);
    await old.holds("0");
    await old.sees(/entered on another device, and 900 has moved there/);
    await photograph(old.page, "overtaken");
    await old.go(/^Sent/);
    await old.sees("May not be paid");
    await photograph(old.page, "spent");
  });

  test("a phone that has been online all along does not pay with spent notes", async () => {
    const old = await member("1,000");
    await restoreElsewhere(await old.words());
    await old.beUnhurried();
    await old.go("Send");
    await old.type("Amount", "1");
    await old.press("Show the payment");
    await old.page.getByLabel("Token").or(old.page.getByRole("alert")).waitFor();
    assert.equal(await old.page.getByLabel("Token").count(), 0, "it pays with spent notes");
    await old.sees(/entered on another device/);
  });

  test("a phone that is opened, deposits, redeems and pays shows no gateway a note that it keeps", async () => {
    const ada = await member("1,000");
    const sent: Buffer[] = [];
    ada.page.on("request", (request) => sent.push(request.postDataBuffer() ?? Buffer.of()));
    await ada.page.reload();
    await ada.go("Deposit");
    await ada.type("Amount", "64");
    await ada.press("Deposit");
    await ada.sees("Done");
    await ada.redeem("64");
    await ada.sees("Done");
    await ada.send("1");
    const kept = await ada.page.evaluate(async () => {
      const result = <T>(request: IDBRequest<T>) =>
        new Promise<T>((resolve) => (request.onsuccess = () => resolve(request.result)));
      const table = (await result(indexedDB.open("harbormint"))).transaction("wallet");
      const { notes }: Purse = await result(table.objectStore("wallet").get("purse"));
      return notes.map(({ serial }) => serial);
    });
    const shown = () => kept.filter((serial) => Buffer.concat(sent).includes(serial, "hex"));
    assert.deepEqual(shown(), []);
  });

  test("the backup has all that a restore needs, and says what it leaves out", async () => {
    const [ada, bo] = await Promise.all([member("1,000"), member()]);
    const address = await bo.address();
    await bo.setOffline(true);
    const token = await ada.send("300", address);
    await bo.receive(token, "Not final");
    await bo.sees(/Your backup does not cover it/);
    await photograph(bo.page, "locked");
    await bo.holds("0");
    await bo.sees(/300 more is locked to you, and not final/);
    await photograph(bo.page, "home-locked");
    await bo.words();
    await bo.sees(/not yet cover the 300/);
    await photograph(bo.page, "backup-uncovered");

    const words = await ada.words();
    const invite = await ada.read("Invite");
    const guardians = [0, 1, 2, 3].map((it) => mint.node(`guardian-${it}`).url);
    assert.deepEqual(InviteText.parse(invite), { ...InviteText.parse(mint.invite), guardians });
    await photograph(ada.page, "backup");
    const heir = await Phone.open(browser, mint.walletUrl.split("#")[0]!);
    await heir.press("I already have 12 words");
    await heir.type("Invite code", invite);
    await heir.type("Your 12 words", words);
    await heir.press("Restore my wallet");
    await heir.holds("700");
    await heir.go(/^Sent, locked/);
    assert.equal(await heir.read("Token"), token);
  });

  test("a token that is shown again is no payment, and leads to the first", async () => {
    const [ada, bo] = await Promise.all([member("1,000"), member()]);
    const [good, bad] = [await ada.send("10"), await ada.send("20")];
    await ada.receive(bad, "Done");
    await ada.go(/^Sent.*20$/);
    await ada.sees(/came back to this wallet/);

    await bo.setOffline(true);
    await bo.receive(good, "Not final");
    await bo.receive(good, /had this token before.*is not final yet/);
    await bo.setOffline(false);
    await bo.holds("10");
    await bo.receive(good, /had this token before.*received the money/);
    await bo.receive(bad, "Failed");
    await bo.receive(bad, /had this token before.*got nothing/);
    await photograph(bo.page, "repeated");
    await bo.page.getByRole("link", { name: "See what happened then" }).click();
    await bo.sees(/^This money was already spent/);
  });

  test("two numbers are not taken for one", async () => {
    const ada = await member("2,000");
    await ada.go("Send");
    await ada.type("Amount", "12 50");
    await ada.press("Show the payment");
    await ada.sees("Type a whole number.");
    await ada.holds("2,000");
  });

  test("a reserve that has fallen silent is not quoted, and the mint is not blamed", async () => {
    const ada = await member();
    await ada.page.clock.install();
    await ada.go("Deposit");
    await ada.page.getByLabel("At the reserve").getByText("0").waitFor();
    await ada.sees(/play money/);
    await ada.page.route(`${mint.node("reserve").url}/**`, (route) => route.abort());
    await ada.press(/play money/);
    await until(async () => {
      await ada.page.clock.fastForward(10_000);
      const held = await ada.fact("At the reserve");
      return held === "Not known" && ada.page.getByRole("alert").isVisible();
    });
    await ada.sees(/^The reserve is not answering/);
    await ada.go();
    await ada.sees(/^Nothing yet/);
  });
});

function member(deposit?: string): Promise<Phone> {
  return Phone.member(browser, mint.walletUrl, deposit);
}

async function restoreElsewhere(words: string): Promise<void> {
  const heir = await Phone.open(browser, mint.walletUrl);
  await heir.restore(words);
  await heir.holds("1,000");
}
