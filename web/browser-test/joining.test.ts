// A member's first minutes, in Chromium: the link, the backup, and words that are entered late or wrongly.

import assert from "node:assert/strict";
import { after, afterEach, before, describe, test } from "node:test";
import type { Browser } from "playwright-core";
import { InviteText } from "../core/index.ts";
import { newWords } from "../core/wallet/pasted.ts";
import { LocalFederation, until } from "./federation.ts";
import { launch, Phone, photograph } from "./phone.ts";
import { serveWallet } from "./site.ts";

const mint = new LocalFederation();
let browser: Browser;

describe("joining", () => {
  before(async () => ([browser] = await Promise.all([launch(), mint.start()])));
  after(() => Promise.all([browser.close(), mint.stop()]));
  afterEach(async () => {
    await Promise.all(browser.contexts().map((context) => context.close()));
    assert.deepEqual(Phone.errors, []);
  });

  test("the backup is shown at the join, and asked for until it is confirmed", async () => {
    const ada = await Phone.member(browser, mint.walletUrl);
    await ada.page.getByLabel("Words").waitFor();
    await ada.sees(/^This browser may delete the wallet/);
    await ada.askToDeposit("750");
    await ada.sees("Done");
    await ada.page.reload();
    await ada.holds("750");
    await ada.sees("Write down your backup");
    assert.equal(await ada.page.getByLabel("Words").count(), 0, "a bystander can read the words");
    await photograph(ada.page, "home-not-backed-up");

    await ada.press("Show the backup");
    await ada.press("I have written it down");
    await ada.press("Confirm the backup");
    await ada.sees(/^That is not word \d/);
    await photograph(ada.page, "backup-test");
    await ada.press("Show the backup again");
    await ada.confirmBackup();
    await ada.page.reload();
    await ada.holds("750");
    assert.equal(await ada.page.getByText("Write down your backup").count(), 0);
  });

  test("the browser is asked to keep the wallet at each opening", async () => {
    const ada = await Phone.member(browser, mint.walletUrl);
    await ada.page.addInitScript(() => {
      navigator.storage.persist = async () => !Object.assign(window, { wasAsked: true });
    });
    for (let opening = 0; opening < 2; opening++) {
      await ada.page.reload();
      await until(() => ada.page.evaluate(() => "wasAsked" in window));
    }
  });

  test("the words can still be entered after a hasty join, and after a slip", async () => {
    const words = await (await Phone.member(browser, mint.walletUrl, "500")).words();
    const hasty = await Phone.member(browser, mint.walletUrl);
    const enter = async (text: string) => {
      await hasty.go("Use other 12 words");
      await hasty.type("Your 12 words", text);
      await hasty.press("Restore my wallet");
    };
    await enter(words.replace(/ \w+/, " wavv"));
    await hasty.sees(/^Word 2 is not/);
    await photograph(hasty.page, "other-words");
    await enter(newWords());
    await hasty.sees(/check each word against your paper/);
    await photograph(hasty.page, "nothing-found");
    await enter(
      words
        .split(" ")
        .map((word, i) => `${i + 1}. ${word},`)
        .join("\n"),
    );
    await hasty.sees("500");
    await hasty.holds("500");

    await hasty.go("Backup and settings", "Use other 12 words");
    await hasty.sees(/^The wallet here has money/);
  });

  test("a backup that is pasted whole needs no link, and a token may come in a sentence", async () => {
    const ada = await Phone.member(browser, mint.walletUrl, "500");
    const heir = await Phone.open(browser, mint.walletUrl.split("#")[0]!);
    await heir.restore(`My words: ${await ada.words()}\n\n${mint.link}`);
    await heir.holds("500");
    const token = await heir.send("7");
    await heir.receive(mint.link, "That is an invite code, not a token.");
    await ada.receive(`Here you are: “${token.slice(0, 50)}\u200b${token.slice(50)}”.`, "Done");
  });

  test("a second link in an open tab takes the place of the first", async () => {
    const other = InviteText.format({
      ...InviteText.parse(mint.invite),
      fingerprint: "00".repeat(32),
    });
    const ada = await Phone.open(browser, mint.walletUrl.replace(mint.invite, other));
    assert.equal(await ada.read("Invite code"), other);
    await ada.page.goto(mint.walletUrl);
    await until(async () => (await ada.read("Invite code")) === mint.invite);
  });

  test("the link that dev prints opens the wallet in the program", async () => {
    assert.equal(await (await Phone.open(browser, mint.link)).read("Invite code"), mint.invite);
  });

  test("index.html loads when its server is gone", async () => {
    const site = await serveWallet();
    const ada = await Phone.open(browser, `${site.url}index.html`);
    site.close();
    await (await ada.newTab()).sees("Join the mint");
  });
});
