// A stall's requests, and what its screens say of each.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { describe, test } from "node:test";
import { RequestText } from "../core/index.ts";
import { photograph, type Phone } from "./phone.ts";
import { townWith } from "./suite.ts";

describe("a stall's sales", () => {
  const town = townWith();

  for (const payer of ["online", "offline"])
    test(`an ${payer} payer's token counts for its own request, on whichever screen`, async () => {
      const [ada, stall] = await Promise.all([town.member("5,000"), town.member()]);
      const cheap = await stall.ask("300", "Apples");
      await ada.setOffline(payer === "offline");
      const early = await ada.pay(cheap);
      const dear = await stall.ask("740", "Beans");
      await stall.take(early);
      await stall.sees(/is for another request.*740.*Beans.*not paid yet/s);
      await stall.sees("Paid");
      assert.equal(await stall.fact("You wrote"), "Apples");
      await photograph(stall.page, "other-request");

      await stall.page.getByRole("link", { name: "Show that request again" }).click();
      assert.equal(await stall.read("Request"), dear);
      await stall.take(await ada.pay(dear));
      await stall.sees("The money is in your wallet, and the payment is final.");
      assert.deepEqual([await stall.outcome(), await stall.fact("You wrote")], ["Paid", "Beans"]);
      await stall.holds("1,040");
    });

  test("a sale keeps its memo through a closed wallet, and under Receive", async () => {
    const [ada, first] = await Promise.all([town.member("5,000"), town.member()]);
    const links = [await first.ask("300", "Apples"), await first.ask("740", "Beans")];
    await first.go("Receive");
    await first.sees("Beans");
    await photograph(first.page, "open-requests");
    const stall = await first.newTab();
    await first.page.close();
    for (const link of links) {
      await stall.receive(await ada.pay(link), "Paid");
      assert.equal(await stall.fact("You wrote"), RequestText.parse(link).terms.memo);
      await ada.setOffline(true);
    }
    await stall.ask("5", "Cress");
    await stall.go("Receive");
    await stall.sees("Cress");
    assert.equal(await stall.page.getByLabel("Open requests").getByRole("link").count(), 1);
  });

  test("the screens fit a small phone, and say in words why a request fails", async () => {
    const [ada, stall] = await Promise.all([town.member(), town.member()]);
    await stall.page.setViewportSize({ width: 390, height: 720 });
    await stall.go("Receive", "Ask for an amount");
    await stall.type("Amount", "740");
    await stall.type("What it is for", "é".repeat(131));
    await stall.press("Show the request");
    await stall.sees(/Leave out 3 or more of its characters/);
    const link = await stall.ask("740", "Beans, a large bag of those from the hills, and cress");
    const button = await stall.page.getByRole("button", { name: "Scan a QR code" }).boundingBox();
    assert(button!.y + button!.height <= 720);
    await photograph(stall.page, "request-small");

    await ada.page.reload();
    await ada.page.goto(link.replace("#", "%23"));
    await ada.sees(/^That is more than/);
    assert.equal(await ada.fact("Asked for"), "740");
  });

  test("the history has takings, a search and a file, and keeps the member's place", async () => {
    const [ada, stall] = await Promise.all([town.member("5,000"), town.member()]);
    for (const memo of ["Apples", "Beans"])
      await stall.receive(await ada.pay(await stall.ask("300", memo)), "Paid");
    await ada.send("7");
    await ada.go();
    await ada.press("See which are collected");
    await ada.press("Ask");
    await ada.page.getByLabel("Confirmation").waitFor({ state: "detached" });
    assert.deepEqual(await ada.page.locator(".history .badge").allInnerTexts(), [
      "Not seen collected",
    ]);

    await stall.go();
    await stall.sees(/^Taken: (300|600)$/);
    await photograph(stall.page, "history");
    await stall.page.getByLabel("Search the history").fill("apple");
    const line = stall.page.locator(".history a", { hasText: "Apples" });
    await stall.page.getByText("Beans").waitFor({ state: "detached" });
    await line.scrollIntoViewIfNeeded();
    const top = await stall.page.evaluate(() => scrollY);
    await line.click();
    await stall.page.getByRole("link", { name: "Back to the wallet" }).first().click();
    await line.waitFor();
    assert.equal(await stall.page.locator(".history a").count(), 1);
    assert.equal(await stall.page.evaluate(() => scrollY), top);

    const saving = stall.page.waitForEvent("download");
    await stall.press("Save the history as a file");
    assert.match(await readFile(await (await saving).path(), "utf8"), /"Apples".*\r\n.*"Beans"/);
  });

  test("a paid request shows no live code", async () => {
    const [ada, stall] = await Promise.all([town.member("5,000"), town.member()]);
    const link = await stall.ask("300");
    const shown = stall.page.url();
    await stall.receive(await ada.pay(link), "Paid");
    await stall.page.goto(shown);
    await stall.sees(/^You have taken a payment for this request/);
    assert.equal(await stall.page.getByLabel("QR code").count(), 0);
  });

  test("other words do not replace a wallet that has money at the reserve, which can be paid on", async () => {
    const [ada, bo] = await Promise.all([town.member("5,000"), town.member()]);
    const [words, former] = [await bo.words(), await ada.words()];
    await ada.redeem("5,000");
    await ada.sees("Done");
    await ada.go("Use other 12 words");
    await ada.sees(/^The 12 words here have 10,000 at the reserve/);

    await bo.go("Deposit");
    await ada.go("Deposit");
    await ada.page.getByText("Pay to another account").click();
    await ada.type("Account at the reserve", await bo.read("Your account"));
    await ada.press("Pay from the reserve");
    await ada.sees("Pay 10,000 to another account?");
    await ada.press("Pay it");
    await ada.sees("Done");
    await bo.sees("10,000");

    await ada.go("Use other 12 words");
    await ada.type("Your 12 words", words);
    await ada.press("Restore my wallet");
    await ada.sees(/^Your money is at the reserve/);
    assert.equal(await ada.words(), words);
    assert(!(await ada.page.locator("main").textContent())!.includes(former));
  });

  test("a question to send goes once a restore has moved the money", async () => {
    const [ada, bo, heir] = await Promise.all([
      town.member("5,000"),
      town.member(),
      town.newPhone(),
    ]);
    const [words, address] = [await ada.words(), await bo.address()];
    await ada.go("Send");
    await ada.type("Amount", "100");
    await ada.page.getByRole("checkbox").check();
    await ada.type("The payee's address", address);
    await ada.press("Lock and show the payment");
    await ada.sees("Send it");
    await heir.restore(words);
    await ada.sees(/has moved there/);
    await ada.page.getByLabel("Confirmation").waitFor({ state: "detached" });
  });

  test("a tab that is paused in a write is named, and holds up the others no longer than it lasts", async () => {
    const ada = await town.member("5,000");
    const release = await holdStore(await ada.newTab());
    await ada.sees(/^Another tab is using the wallet/);
    await release();
    await ada.holds("5,000");
  });

  test("a phone that sleeps while it waits for its store blames no other tab", async () => {
    const ada = await town.member("5,000");
    const { clock } = ada.page;
    await clock.install();
    await ada.askToRedeem("300");
    await ada.page.getByRole("button", { name: "Redeem it", disabled: false }).waitFor();
    await clock.pauseAt(await ada.page.evaluate(() => Date.now() + 60_000));
    const release = await holdStore(ada);
    await ada.press("Redeem it");
    await clock.runFor(100);
    await clock.fastForward(60_000);
    await release();
    await clock.resume();
    assert.doesNotMatch(await ada.outcome(), /Another tab/);
    await ada.sees("Done");
  });
});

/** Keeps the turn to write, until the result is called. */
async function holdStore({ page }: Phone): Promise<() => Promise<unknown>> {
  const holding = await page.evaluateHandle(async () => {
    const opening = indexedDB.open("harbormint");
    await new Promise((resolve) => (opening.onsuccess = resolve));
    const table = opening.result.transaction("wallet", "readwrite").objectStore("wallet");
    const state = { isPaused: true };
    const hold = () => state.isPaused && (table.getKey("purse").onsuccess = hold);
    hold();
    return state;
  });
  return () => holding.evaluate((state) => (state.isPaused = false));
}
