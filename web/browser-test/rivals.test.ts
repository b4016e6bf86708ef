// What the screens say when a payee or another phone has been at the same money.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { TIMEOUT_MS as WALLETS_PATIENCE_MS, TOKEN_CHECK_WAIT_MS } from "../core/limits.ts";
import { until } from "./federation.ts";
import { photograph, type Phone } from "./phone.ts";
import { townWith } from "./suite.ts";

describe("at a mint with no fee", () => {
  const { member, newPhone } = townWith();

  test("one's own token that was collected has not come back", async () => {
    const [ada, bo] = await Promise.all([member("1,000"), member()]);
    const token = await ada.send("64");
    await bo.receive(token, "Done");
    await ada.receive(token, "Failed");
    await ada.go(/^Sent/);
    assert.equal(await ada.outcome(), "Collected");
  });

  test("a final token that is entered again is not called unfinished", async () => {
    const [ada, stall] = await Promise.all([member("1,000"), member()]);
    await stall.setOffline(true);
    const token = await ada.pay(await stall.ask("74"));
    await stall.take(token);
    assert.equal(await stall.outcome(), "Paid");
    await stall.receive(token, /had this token before/);
    assert.doesNotMatch(await stall.outcome(), /not final/);
  });

  test("a redemption that a restore has overtaken took nothing, and all has moved", async () => {
    const [old, heir] = await Promise.all([member("1,000"), newPhone()]);
    const words = await old.words();
    await old.askToRedeem("1000");
    await old.page.route("**/submit", (route) => route.abort());
    await Promise.all([old.page.waitForRequest("**/submit"), old.press("Redeem it")]);
    await heir.restore(words);
    await heir.holds("1,000");
    await old.page.unrouteAll();
    await old.sees("Failed");
    assert.doesNotMatch(await old.fact("Amount"), /−/);
    await photograph(old.page, "redemption-overtaken");
    await old.holds("0");
    await old.sees(/1,000 has moved there|has taken 1,000/);
    await photograph(old.page, "redemption-overtaken-home");
  });
});

describe("at a mint with a fee", () => {
  const { member, newPhone } = townWith("--note-fee", "2");

  test("a token that is spent, or was taken before, is not offered", async () => {
    const [ada, bo, cy] = await Promise.all([member("5000"), member(), member()]);
    const token = await ada.send("64");
    await bo.receive(token, "Receive 64?");
    await bo.press("Receive it");
    await bo.sees("Done");
    await bo.receive(token, /had this token before|^Receive 64\?/);
    await cy.beUnhurried(TOKEN_CHECK_WAIT_MS);
    await cy.receive(token, /already spent|^Receive 64\?/);
    for (const { page } of [bo, cy]) assert.equal(await page.getByLabel("Confirmation").count(), 0);
    await photograph(cy.page, "spent-at-fee");
  });

  test("a payment that was free when it began asks before it takes a fee", async () => {
    const [ada, bo] = await Promise.all([member("5000"), member("5000")]);
    await ada.go();
    const all = /[\d,]+/.exec(await ada.page.getByLabel("Balance").innerText())![0];
    const tab = await ada.newTab();
    await ada.go("Send");
    await ada.type("Amount", all);
    await ada.beUnhurried();
    await ada.beUnhurried(WALLETS_PATIENCE_MS);
    await ada.page.route("**/notices", (route) => route.abort());
    await ada.press("Show the payment");
    await ada.sees(/^No answer has come yet/);
    await tab.receive(await bo.send("3000"), "Receive 3,000?");
    await tab.press("Receive it");
    await tab.sees("Done");
    await ada.page.unrouteAll();
    const token = ada.page.getByLabel("Token");
    await token.or(ada.page.getByLabel("Confirmation")).waitFor();
    assert.equal(await token.count(), 0);
    assert.match(await ada.fact("Fee"), /\d/);
    await ada.press("Send it");
    await token.waitFor();
  });

  test("the question about recovering one token goes when another is entered", async () => {
    const [ada, closed] = await Promise.all([member("5000"), member()]);
    const tokens = new Map<string, string>();
    const stall = await newPhone();
    await stall.restore(await closed.words());
    await stall.holds("0");
    // A restore would have found tokens from before it.
    for (const price of ["740", "30"]) tokens.set(price, await ada.pay(await closed.ask(price)));
    await stall.go("Receive");
    for (const [price, token] of tokens) {
      await stall.take(token);
      await stall.press("Receive it");
      await stall.sees(/must be recovered/);
      assert.equal(await stall.page.getByLabel("Confirmation").count(), 1);
      await stall.press("Recover it");
      await stall.page.getByText(`Receive ${price}?`).nth(1).waitFor();
      await stall.page.getByRole("button", { name: "Go back" }).first().click();
    }
  });

  test("a restore from the settings names one fee, and leaves the history's tokens good", async () => {
    const [ada, bo] = await Promise.all([member("5000"), member()]);
    const token = await ada.send("64");
    await ada.go("Backup and settings");
    await ada.page.getByText("Restore this wallet").tap();
    await ada.sees(/payments in this history stay good/);
    await photograph(ada.page, "settings-restore");
    await ada.press("Restore");
    assert.doesNotMatch(await ada.fact("Fee"), /\d/);
    await photograph(ada.page, "settings-restore-question");
    await ada.press("Look for it");
    await agreeToOffer(ada);
    await bo.receive(token, "Receive 64?");
    await bo.press("Receive it");
    await bo.sees("Done");
  });

  test("an offer that has gone stale is made again", async () => {
    const [old, heir] = await Promise.all([member("5000"), newPhone()]);
    await heir.restore(await old.words());
    const first = await heir.fact("You get");
    await old.redeem("4000");
    await old.sees("Done");
    await heir.press("Move it here");
    const offer = heir.page.getByLabel("You get");
    await until(async () => (await offer.allInnerTexts()).some((it) => it !== first));
    await photograph(heir.page, "offer-again");
    await agreeToOffer(heir);
  });

  test("an offer goes once its money is spent", async () => {
    const ada = await member("5000");
    await ada.go("Backup and settings");
    await ada.page.getByText("Restore this wallet").tap();
    await ada.press("Restore");
    await ada.press("Look for it");
    const offer = ada.page.getByText(/^Your 12 words have/);
    await ada.redeem((await offer.innerText()).replace("Your 12 words have ", ""));
    await ada.sees("Done");
    await ada.holds("0");
    assert.doesNotMatch(await ada.page.locator(".history").innerText(), /Found/);
    assert.equal(await offer.count(), 0);
  });

  test("a restore during a deposit takes no fee unasked", async () => {
    const [old, heir] = await Promise.all([member(), newPhone()]);
    const words = await old.words();
    await old.page.route("**/attest-deposit", (route) => route.abort());
    await old.askToDeposit("5000");
    await Promise.all([old.page.waitForRequest("**/attest-deposit"), old.press("Deposit it")]);
    await old.page.close();
    await heir.restore(words);
    await agreeToOffer(heir);
    await photograph(heir.page, "restore-during-deposit");
  });
});

/** What arrives must be what the offer says. */
async function agreeToOffer(phone: Phone): Promise<void> {
  const net = await phone.fact("You get");
  await photograph(phone.page, "offer");
  await phone.press("Move it here");
  await phone.holds(net);
}
