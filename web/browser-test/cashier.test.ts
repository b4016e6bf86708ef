// The till on a small phone, under a cashier's hasty finger.

import assert from "node:assert/strict";
import { cp, readFile } from "node:fs/promises";
import { join } from "node:path";
import { before, describe, test } from "node:test";
import { TIMEOUT_MS, until } from "./federation.ts";
import { Phone } from "./phone.ts";
import { townWith } from "./suite.ts";

describe("a till on a phone", () => {
  const { mint, newPage } = townWith();
  const payer = (...command: string[]) => mint.wallet("payer", ...command);
  let link: string;

  before(async () => {
    const key = (await mint.run("shop", "key", "add", "till", "--till", "--data", "shop")).trim();
    // Newer systems lack the old names of time zones, which browsers still give.
    process.env["TZDIR"] = join(mint.folder, "zones");
    await cp("/usr/share/zoneinfo/Etc", join(mint.folder, "zones/Etc"), { recursive: true });
    const shop = mint.spawn(
      "shop",
      "--data=shop",
      `--invite=${mint.invite}`,
      "--listen=127.0.0.1:0",
    );
    let log = "";
    shop.stderr.on("data", (line) => (log += line));
    await until(() => (link = /shop listening.*(http:[^"\s]+\/).*\n/.exec(log)?.[1] ?? ""));
    link += `#${key}`;
    await payer("join", mint.invite);
    await payer("faucet", "5000");
    await payer("deposit", "5000");
  });

  async function open(): Promise<Phone> {
    const till = new Phone(await newPage());
    till.page.setDefaultTimeout(TIMEOUT_MS);
    await till.page.setViewportSize({ width: 375, height: 553 });
    await till.page.clock.install();
    await till.page.goto(link);
    return till;
  }

  async function charge(till: Phone, price: string, memo = ""): Promise<string> {
    await till.type("Price", price);
    await till.type("What it is for (optional)", memo);
    await till.press("Show the code");
    await till.sees("Waiting for the payment…");
    return till.page.locator("#request").inputValue();
  }

  test("has the whole day in its takings and its file, and moves on at midnight", async () => {
    const till = await open();
    // The shop's clock is not the page's, so the page's day is a long one around now.
    const session = await till.page.context().newCDPSession(till.page);
    const hours = new Date().getUTCHours() - 12;
    await session.send("Emulation.setTimezoneOverride", {
      timezoneId: `Etc/GMT${hours < 0 ? "" : "+"}${hours}`,
    });
    for (const memo of ["Apples", "Beans"]) {
      await payer("pay", await charge(till, "300", memo));
      await till.sees("✓ Paid");
      await till.press("New sale");
    }
    await till.press("Takings");
    const beans = till.page.locator("#sold").getByText("Beans");
    await beans.waitFor();
    await till.page.getByLabel("Search").fill("apple");
    await beans.waitFor({ state: "detached" });
    assert.equal(await till.fact("Takings"), "600");
    const saving = till.page.waitForEvent("download");
    await till.press("Save as a file");
    assert.match(await readFile(await (await saving).path(), "utf8"), /Beans/);

    const day = await till.page.getByLabel("Day").inputValue();
    await till.page.clock.setSystemTime(Date.now() + 24 * 3600_000);
    await until(async () => (await till.page.getByLabel("Day").inputValue()) > day);
  });

  test("has takings in a time zone whose name the shop's system lacks", async () => {
    const till = await open();
    const session = await till.page.context().newCDPSession(till.page);
    await session.send("Emulation.setTimezoneOverride", { timezoneId: "Asia/Calcutta" });
    const answer = till.page.waitForResponse(/zone=Asia/);
    await till.press("Takings");
    assert.equal((await answer).status(), 200);
  });

  test("takes no tap on a button that has just appeared, and asks before a code is ended", async () => {
    const till = await open();
    await till.press("Printed codes");
    await till.type("What it is for", "Coffee");
    await till.type("Its price, unless the customer types it", "250");
    await till.press("Make the code");
    await till.page.getByAltText("The printed code").waitFor();
    await till.press("Printed codes");
    assert.equal(await till.read("Its price, unless the customer types it"), "");

    const questions: string[] = [];
    till.page.on("dialog", (it) => (questions.push(it.message()), void it.dismiss()));
    await till.page.getByRole("button", { name: /Coffee/ }).click({ trial: true });
    await till.page.clock.pauseAt(await till.page.evaluate(() => Date.now() + 20_000));
    await till.press(/Coffee/);
    const end = till.page.getByRole("button", { name: "Take no more payments by it" });
    await end.click({ force: true });
    await till.page.clock.resume();
    await end.click();
    assert.equal(questions.length, 1);
    await till.press("Printed codes");
    await till.sees("Coffee, 250");
  });

  test("keeps its key whatever is in its address, and shows an error on the screen", async () => {
    const till = await open();
    await till.sees("New sale");
    await till.page.goto(link.replace(/#.*/, "#top"));
    await till.page.reload();
    await charge(till, "300");
    await till.page.getByText("The customer cannot scan it").click();
    await till.type("The customer's token", "nonsense");
    await till.press("Take the token");
    await till.sees(/Nothing was taken/);
    await till.page.evaluate(() => scrollTo(0, 0));
    const { y, height } = (await till.page.getByRole("alert").boundingBox())!;
    assert(y + height <= 553);
  });

  test("shows an error below a sale's buttons, and not over them", async () => {
    const till = await open();
    await till.page.setViewportSize({ width: 375, height: 660 });
    await charge(till, "300", "Beans");
    await till.setOffline(true);
    await till.page.clock.runFor(120_000);
    await till.page.getByRole("alert").waitFor();
    const [button, banner] = await Promise.all(
      ["#cancel", "#problem"].map(async (it) => (await till.page.locator(it).boundingBox())!),
    );
    assert(button!.y >= 0 && button!.y + button!.height <= banner!.y);
  });
});

describe("a dashboard on a phone", () => {
  const { mint, newPage } = townWith("--note-fee", "1");

  test("says which fee is charged and from when the next is, and invites nobody to a closing mint", async () => {
    await mint.amend("--note-fee", "3", "--notice", "1day");
    const board = new Phone(await newPage());
    board.page.setDefaultTimeout(TIMEOUT_MS);
    await board.page.setViewportSize({ width: 375, height: 553 });
    await board.page.goto((await mint.dashboard("guardian-0")).trim());
    const fees = /The fee for each note is now 1. It is 3 from \d{4}-/;
    await board.sees(fees);
    await until(async () => (await fetch(`${mint.node("gateway-0").url}/amendments/2`)).ok);
    const list = await mint.run("amend", "--keys", "mint/keys/guardian-0", "list");
    assert.match(list, fees);
    assert.doesNotMatch(list, /Amendment 1 is in force/);

    await mint.amend("--wind-down", "We close.");
    await board.sees(/winding down/);
    await board.page.reload();
    await board.sees(/^Fees not paid out/);
    await board.page.locator("#invite").waitFor({ state: "hidden" });
  });
});
