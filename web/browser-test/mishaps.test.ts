// What a member sees and pays, in Chromium, when a payee or the network lets them down.

import assert from "node:assert/strict";
import { before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { InviteText, TokenText } from "../core/protocol/text.ts";
import { until } from "./federation.ts";
import type { Phone } from "./phone.ts";
import { townWith } from "./suite.ts";

describe("mishaps", () => {
  const town = townWith();
  const member = () => town.member("5,000");
  const { mint } = town;
  const bo = (...command: string[]) => mint.wallet("bo", ...command);
  before(() => bo("join", mint.invite));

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

  test("a token that the member has taken back is not said to be claimed by the payee", async () => {
    const ada = await member();
    await ada.receive(await ada.send("40"), /Done|Taken back/);
    await ada.go(/^Sent/);
    await ada.page.getByRole("status").first().waitFor();
    assert.doesNotMatch(await ada.page.locator("main").innerText(), /The payee has collected it/);
  });
});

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
