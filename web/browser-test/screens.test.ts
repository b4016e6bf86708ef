// No screen costs a member money, or hides any of hers.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { describe, test } from "node:test";
import { LocalFederation, until } from "./federation.ts";
import type { Phone } from "./phone.ts";
import { townWith } from "./suite.ts";

const openSales = async (stall: Phone) => {
  await stall.ask("1", "Last");
  await stall.go("Receive");
  await stall.sees("Last");
  const sums = await stall.page.getByLabel("Open requests").locator("b.quiet").allInnerTexts();
  await stall.go("Receive", "Last");
  await stall.press("Remove this request");
  await stall.sees("Ask for an amount");
  return sums.slice(1);
};

async function askForRest(stall: Phone): Promise<string> {
  await stall.page.getByRole("link", { name: /^Ask for the missing/ }).click();
  return stall.read("Request");
}

describe("a sale in parts", () => {
  const { member } = townWith();

  test("has one open request, for what is missing, and none once it is paid", async () => {
    const [ada, stall] = await Promise.all([member("2,000"), member()]);
    await stall.ask("740", "Beans");
    await stall.take(await ada.send("500"));
    await stall.sees("240 missing");
    const line = stall.page.url();
    assert.deepEqual(await openSales(stall), ["240"]);
    await stall.page.goto(line);
    const rest = await askForRest(stall);
    await stall.page.goto(line);
    assert.equal(await askForRest(stall), rest);
    await stall.take(await ada.pay(rest));
    await stall.sees("Paid");
    assert.deepEqual(await openSales(stall), []);

    await stall.go();
    const search = stall.page.getByLabel("Search the history");
    await search.fill("missing");
    await stall.sees("Nothing in the history has that.");
    await search.fill("740");
    await until(async () => (await stall.page.locator(".history a").count()) === 2);
  });

  test("offers only a part again that its payer has taken back, and takes a plain token for it", async () => {
    const [ada, stall] = await Promise.all([member("2,000"), member()]);
    await stall.setOffline(true);
    await stall.ask("740", "Beans");
    const first = await ada.send("500");
    await stall.take(first);
    await stall.take(await ada.pay(await askForRest(stall)));
    await stall.sees("Not final");
    await ada.receive(first, "Done");
    await stall.setOffline(false);
    await stall.sees("500 missing");
    assert.deepEqual(await openSales(stall), ["500"]);
    await stall.go("Receive", "Beans");
    await stall.press("Ask for the missing 500");
    await stall.read("Request");
    await stall.take(await ada.send("500"));
    await stall.sees("Paid");
    assert.deepEqual(await openSales(stall), []);
  });
});

describe("a small screen", () => {
  const { member } = townWith();

  test("shows a redemption's outcome after a reload that has overtaken it", async () => {
    const ada = await member("2,000");
    await ada.redeem("300");
    await ada.sees("Done");
    // The reload has taken the form's address, and the step to the outcome has replaced the entry's state.
    await ada.page.evaluate(() => history.replaceState(null, "", "#redeem"));
    await ada.page.reload();
    await ada.sees("Done");
    await ada.go("Redeem");
    await ada.page.reload();
    assert.equal(await ada.read("Amount"), "");
  });

  test("begins at its top", async () => {
    const [ada, stall] = await Promise.all([member("2,000"), member()]);
    await stall.page.setViewportSize({ width: 375, height: 400 });
    const token = await ada.pay(await stall.ask("300", "Apples"));
    await stall.ask("740", "Beans");
    await stall.take(token);
    await stall.sees("Paid");
    assert.equal(await stall.page.evaluate(() => scrollY), 0);
  });

  test("has the day's takings during a search, without the member's own money", async () => {
    const [ada, stall] = await Promise.all([member("2,000"), member()]);
    for (const memo of ["Apples", "Beans"])
      await stall.receive(await ada.pay(await stall.ask("300", memo)), "Paid");
    await stall.receive(await stall.pay(await stall.ask("70", "Own")), "Paid");
    await stall.receive(await stall.send("5"), "Came back");
    await stall.go();
    await stall.page.getByLabel("Search the history").fill("apple");
    await stall.page.getByText("Beans").waitFor({ state: "detached" });
    assert.equal(await stall.page.getByText(/^Taken:/).innerText(), "Taken: 600");
  });

  test("saves a file with its own days", async () => {
    const ada = await member("2,000");
    const session = await ada.page.context().newCDPSession(ada.page);
    await session.send("Emulation.setTimezoneOverride", { timezoneId: "Asia/Kathmandu" });
    const saving = ada.page.waitForEvent("download");
    await ada.press("Save the history as a file");
    const [, time] = /,([\dT:.-]+\+05:45),/.exec(
      await readFile(await (await saving).path(), "utf8"),
    )!;
    assert(Math.abs(Date.parse(time!) - Date.now()) < 3600_000);
  });
});

describe("with a fee", () => {
  const { member } = townWith("--note-fee", "1");

  /** The mint accepts the change, and the page is reloaded before it hears of that. */
  async function reloadWhileMakingChange(ada: Phone, button: string | RegExp): Promise<void> {
    let isAccepted = false;
    await ada.page.context().route("**/submit", async (route) => {
      if (isAccepted) return route.continue().catch(() => {});
      await route.fetch();
      isAccepted = true;
    });
    await ada.beUnhurried();
    await ada.press(button);
    await until(() => isAccepted);
    await ada.page.reload();
    await ada.beUnhurried();
  }

  test("a payment that a reload cuts off costs what the payer agreed to", async () => {
    const [ada, stall] = await Promise.all([member("5000"), member()]);
    await ada.page.goto(await stall.ask("740"));
    const left = await ada.fact("Left in your wallet");
    await reloadWhileMakingChange(ada, "Pay 740");
    assert.equal(await ada.fact("Left in your wallet"), left);
    await ada.press("Pay 740");
    await stall.take(await ada.read("Token"));
    await stall.press("Receive it");
    await stall.sees("Paid");
    await ada.holds(left);
  });

  test("so does a token that is made at the second try", async () => {
    const ada = await member("5000");
    await ada.go("Send");
    await ada.type("Amount", "740");
    await ada.press("Show the payment");
    const left = await ada.fact("Left in your wallet");
    await reloadWhileMakingChange(ada, "Send it");
    await ada.type("Amount", "740");
    await ada.press("Show the payment");
    await ada.page.getByLabel("Token").or(ada.page.getByLabel("Confirmation")).waitFor();
    assert.equal(await ada.page.getByLabel("Confirmation").count(), 0);
    assert.equal(await ada.page.getByText(/has not confirmed this money/).count(), 0);
    await ada.holds(left);
  });
});

describe("a mint whose successor has another reserve", () => {
  const { mint, member, newPhone } = townWith();

  test("pays no account that only the successor's wallet knows", async (t) => {
    const other = new LocalFederation();
    t.after(() => other.stop());
    const [ada, bo, heir] = await Promise.all([
      member("2,000"),
      member("10"),
      newPhone(),
      other.start(),
    ]);
    await heir.page.goto(other.walletUrl);
    await heir.press("Join the mint");
    for (const phone of [heir, bo]) await phone.go("Deposit");
    const [there, here] = [await heir.read("Your account"), await bo.read("Your account")];
    await mint.amend("--wind-down", "We close.", "--successor", other.invite);
    await until(async () => (await fetch(`${mint.node("gateway-0").url}/amendments/1`)).ok);
    await ada.redeem("1,000", there);
    assert.match(await ada.outcome(), /Nothing was paid.*has another reserve/);
    await ada.holds("2,000");
    await ada.sees(/It has another reserve, so no money/);
    await ada.redeem("1,000", here);
    await ada.sees("Done");
  });
});
