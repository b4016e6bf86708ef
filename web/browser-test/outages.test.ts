// When an answer does not come, the screens say so, and hide no money and no operation.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { TIMEOUT_MS as WALLETS_PATIENCE_MS } from "../core/limits.ts";
import { TIMEOUT_MS, until } from "./federation.ts";
import { Phone, photograph } from "./phone.ts";
import { serveWallet } from "./site.ts";
import { townWith } from "./suite.ts";

const MINT = /\/(notices|check|find|submit|amendments\/\d+)$/;

describe("in an outage", () => {
  const { member, mint, newPage } = townWith();

  test("a reload shows the deposit or redemption that had begun", async () => {
    const ada = await member("1,000");
    const reloadDuring = async (action: string) => {
      await ada.page.route("**/submit", (route) => route.abort());
      await Promise.all([ada.page.waitForRequest("**/submit"), ada.press(action)]);
      await ada.page.reload();
      await ada.sees("Waiting");
      await ada.page.unrouteAll();
      await ada.sees("Done");
    };
    await ada.go("Deposit");
    await ada.type("Amount", "500");
    await reloadDuring("Deposit");
    await ada.holds("1,500");
    await ada.askToRedeem("1500");
    await reloadDuring("Redeem it");
  });

  test("Send shows the money that waits for its change", async () => {
    const ada = await member("1,000");
    await ada.go("Send");
    await ada.type("Amount", "700");
    await ada.page.route("**/submit", (route) => route.abort());
    await Promise.all([ada.page.waitForRequest("**/submit"), ada.press("Show the payment")]);
    await ada.setOffline(true);
    await ada.sees(/more is waiting for an answer$/);
    await until(async () => {
      const lines = ada.page.getByText(/^Your balance is|more is waiting/);
      const sums = (await lines.allInnerTexts()).map((it) => Number(it.replace(/\D/g, "")));
      return sums[0]! + sums[1]! === 1000;
    });
    await photograph(ada.page, "send-signal-lost");
  });

  test("a payer who has agreed to a locked payment is asked before one that is not", async () => {
    const [ada, stall] = await Promise.all([member("1,000"), member()]);
    const link = await stall.ask("74");
    await ada.page.route(MINT, (route) => route.abort());
    await ada.page.goto(link);
    await ada.sees("You cannot take it back.");
    await ada.press("Pay 74");
    const [token, question] = [ada.page.getByLabel("Token"), ada.page.getByText(/cannot lock/)];
    await token.or(question).waitFor();
    assert.equal(await token.count(), 0);
    await photograph(ada.page, "pay-unlocked");
    await ada.press("Pay 74");
    assert.match(await ada.read("Token"), /^hmtoken/);
  });

  test("the accounts at the reserve are shown without the mint", async () => {
    const ada = await member("1,000");
    await ada.page.route(MINT, (route) => route.abort());
    await ada.beUnhurried(WALLETS_PATIENCE_MS);
    await ada.go("Deposit");
    await ada.sees("9,000");
  });

  test("a first visit that loses a download still leaves a wallet that opens offline", async (t) => {
    let lost = 0;
    const site = await serveWallet((name) => name === "crew.js" && lost++ === 0 && "lost");
    t.after(() => site.close());
    const page = await newPage();
    page.setDefaultTimeout(TIMEOUT_MS);
    await page.goto(site.url);
    await until(() =>
      page.evaluate(async () => !!(await navigator.serviceWorker.getRegistration())?.active),
    );
    assert(lost > 1);
    site.close();
    await page.reload();
    await page.getByLabel("Invite code").waitFor();
  });

  test("money moves while the download of the workers' script stalls", async (t) => {
    const site = await serveWallet((name) => name === "crew.js" && "stalled");
    t.after(() => site.close());
    const ada = new Phone(await newPage());
    ada.page.setDefaultTimeout(TIMEOUT_MS);
    await ada.page.goto(`${site.url}#${mint.invite}`);
    await ada.press("Join the mint");
    await ada.holds("0");
    await ada.askToDeposit("1");
    await ada.sees("Done");
  });

  test("no screen is silent until the wallet gives up", async () => {
    const ada = await member("1,000");
    await ada.page.clock.install();
    await ada.page.route(MINT, (route) => route.abort());
    await ada.page.route(`${mint.node("reserve").url}/**`, (route) => route.abort());
    await ada.page.clock.pauseAt(await ada.page.evaluate(() => Date.now() + 60_000));
    await ada.page.reload();
    await saysSoon(ada, /^The wallet is waiting for an answer/, "outage-home");
    await ada.page.getByRole("link", { name: "Deposit" }).first().tap();
    await saysSoon(ada, /^No answer yet/, "outage-reserve");
    await ada.type("Amount", "5");
    await ada.press("Deposit");
    await saysSoon(ada, /^No answer has come yet/, "outage-deposit");
  });
});

/** Within 15 s of the page's own time, which otherwise stands still. The wallet gives up after 30. */
async function saysSoon({ page }: Phone, text: RegExp, picture: string): Promise<void> {
  await until(async () => (await page.clock.runFor(20), page.getByRole("main").isVisible()));
  for (let seconds = 0; !(await page.getByText(text).isVisible()); seconds++) {
    assert(seconds < 15, `nothing says ${text}`);
    await page.clock.runFor(1000);
  }
  await photograph(page, picture);
}
