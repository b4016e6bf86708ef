// At a mint with a fee, in Chromium: the wallet asks before money goes, and then says what is so.

import assert from "node:assert/strict";
import { after, afterEach, before, describe, test } from "node:test";
import type { Browser } from "playwright-core";
import { AccountText } from "../core/index.ts";
import { LocalFederation, until } from "./federation.ts";
import { launch, Phone, photograph } from "./phone.ts";

const mint = new LocalFederation();
let browser: Browser;

describe("confirmations", () => {
  before(async () => ([browser] = await Promise.all([launch(), mint.start("--note-fee", "2")])));
  after(() => Promise.all([browser.close(), mint.stop()]));
  afterEach(async () => {
    await Promise.all(browser.contexts().map((context) => context.close()));
    assert.deepEqual(Phone.errors, []);
  });

  test("a redemption names its payee, its fee and what is left, and pays no hidden account", async () => {
    const [ada, shop] = [await member(), AccountText.format("77".repeat(32))];
    await ada.askToRedeem("300", `"${shop}"`);
    assert.equal(await ada.fact("To"), shop);
    await photograph(ada.page, "confirm-redeem-to");
    await ada.press("Go back");
    await ada.page.getByRole("checkbox").uncheck();
    await ada.press("Redeem");
    assert.equal(await ada.fact("To"), "A new account of yours at the reserve");
    const left = await ada.fact("Left in your wallet");
    await ada.press("Redeem it");
    await ada.sees("The reserve has paid 300 into a new account of yours.");
    await photograph(ada.page, "redeemed");
    await ada.holds(left);
    await ada.go("Deposit");
    await ada.sees("5,300");
  });

  test("a redemption is not done while the reserve is down", async () => {
    const ada = await member();
    await ada.page.route(`${mint.node("reserve").url}/**`, (route) => route.abort());
    await ada.redeem("300");
    await ada.sees("On its way");
    await photograph(ada.page, "on-its-way");
    await ada.page.unrouteAll();
    await ada.sees("Done");
  });

  test("a payee is told the fee first, and then sees what arrived", async () => {
    const [ada, bo] = await Promise.all([member(), Phone.member(browser, mint.walletUrl)]);
    await bo.receive(await ada.send("740"), "Receive 740?");
    const net = await bo.fact("You get");
    assert.equal(Number(net) + Number(await bo.fact("Fee")), 740);
    await photograph(bo.page, "confirm-receive");
    await bo.press("Receive it");
    await bo.sees(`+${net}`);
    await photograph(bo.page, "received-net");
    await bo.holds(net);
  });

  test("a restore shows no balance while the mint is closed, and asks before its fee", async () => {
    const words = await (await member()).words();
    const heir = await Phone.open(browser, mint.walletUrl);
    await heir.page.clock.install();
    await heir.page.route(/\/(notices|check|find)$/, (route) => route.abort());
    await heir.restore(words);
    await until(async () => {
      if (await heir.page.getByLabel("Balance").isVisible())
        await heir.page.clock.fastForward(10_000);
      return heir.page.getByText(/^The mint is not answering/).isVisible();
    });
    assert.equal(await heir.fact("Balance"), "…");
    assert.equal(await heir.page.getByText("Nothing yet").count(), 0);
    await photograph(heir.page, "restore-mint-closed");

    await heir.page.unrouteAll();
    const net = await heir.fact("You get");
    await photograph(heir.page, "restore-offer");
    await heir.press("Move it here");
    await heir.holds(net);
  });

  test("taking a payment back asks first, and says when it is too late", async () => {
    const ada = await member();
    const token = await ada.send("64");
    await ada.press("Take it back");
    await ada.sees(/they will lose the money/);
    await photograph(ada.page, "confirm-take-back");
    await mint.wallet("bo", "join", mint.invite);
    await mint.wallet("bo", "receive", token);
    await ada.press("Yes, take it back");
    await ada.sees(/^It was too late/);
    await photograph(ada.page, "too-late");
  });

  test("offline, the wallet says which amounts it can pay", async () => {
    const ada = await member("1000");
    await ada.setOffline(true);
    await ada.go("Send");
    const notice = await ada.page.getByText(/^While offline you can pay any amount/).innerText();
    const reach = Number(notice.replace(/\D/g, ""));
    await ada.type("Amount", String(reach + 1));
    await ada.press("Show the payment");
    await ada.sees(new RegExp(`Nothing was paid. You can pay ${reach} or \\d+ now`));
    await photograph(ada.page, "no-exact-change");
    await ada.send(String(reach));
  });

  test("with the mint closed, a redemption says that no money has moved", async () => {
    const ada = await member();
    await ada.page.clock.install();
    await ada.page.route(/\/(notices|check|submit)$/, (route) => route.abort());
    await ada.redeem("300");
    await until(async () => {
      await ada.page.clock.fastForward(10_000);
      return ada.page.getByRole("alert").isVisible();
    });
    await ada.sees(/^The mint is not answering. No money has moved/);
    await photograph(ada.page, "redeem-mint-closed");
  });

  test("play money that waits is shown, and is not asked for twice", async () => {
    const ada = await Phone.member(browser, mint.walletUrl);
    await ada.page.route("**/transfers", (route) => route.abort());
    await ada.go("Deposit");
    await Promise.all([ada.page.waitForRequest("**/transfers"), ada.press(/play money/)]);
    await ada.page.reload();
    await ada.sees(/^The reserve has not answered about your play money/);
    await photograph(ada.page, "play-money-waits");
    await ada.page.unrouteAll();
    await ada.sees("10,000");
  });
});

function member(deposit?: string): Promise<Phone> {
  return Phone.feePayer(browser, mint.walletUrl, deposit);
}
