// The member's money at the reserve, as the screens show it and as its keeper moves it.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { until } from "./federation.ts";
import { photograph, type Phone } from "./phone.ts";
import { townWith } from "./suite.ts";

describe("at the reserve", () => {
  const { member, newPhone, keeper } = townWith();

  test("money goes in and out by the addresses on the screen, also after a restore", async () => {
    const [ada, heir] = await Promise.all([member(), newPhone()]);
    await ada.go("Deposit");
    await holdsAtReserve(ada, "0");
    await ada.type("Amount", "5000");
    await ada.press("Deposit");
    await ada.sees(/does not hold that much/);
    await keeper("credit", await ada.read("Your account"), "5000");
    await holdsAtReserve(ada, "5,000");
    await ada.page.getByRole("alert").waitFor({ state: "detached" });
    await ada.press("Deposit");
    await ada.sees("Done");

    await ada.go("Redeem");
    await ada.type("Amount", "2000");
    await ada.page.getByLabel("In cash").check();
    await ada.press("Redeem");
    await ada.press("Redeem it");
    await keeper("debit", await ada.read("Paid into"), "2000");
    await photograph(ada.page, "redeemed-account");
    await ada.redeem("3000");
    await ada.sees("Done");
    await heir.restore(await ada.words());
    await heir.sees("Your money is at the reserve, where these 12 words have 3,000.");
    assert.equal(await heir.page.getByText(/check each word/).count(), 0);
    await photograph(heir.page, "restored-at-reserve");
    await heir.go("Deposit");
    const account = await heir.read("Account with 3,000");
    await photograph(heir.page, "accounts");
    await assert.rejects(keeper("debit", account, "3000"), /has not asked for this debit/);
    await heir.go("Deposit", "Take it out of the reserve");
    await heir.type("Amount", "3000");
    await heir.press("Go on");
    await heir.press("Take it out");
    await keeper("debit", await heir.read("Paid into"), "3000");
    await heir.go("Deposit");
    await holdsAtReserve(heir, "0");
  });

  test("a phone finds what another has redeemed", async () => {
    const [old, heir] = await Promise.all([member("10,000"), newPhone()]);
    await heir.restore(await old.words());
    await heir.holds("10,000");
    await heir.redeem("300");
    await heir.sees("Done");
    await old.go("Deposit");
    await old.page.getByText("Redeemed on another device?").tap();
    await old.press("Look for its accounts");
    await old.press("Look");
    await holdsAtReserve(old, "300");
    await photograph(old.page, "accounts-found");
  });

  test("an error goes when its amount is changed", async () => {
    const ada = await member();
    await ada.go("Deposit");
    await holdsAtReserve(ada, "0");
    await ada.type("Amount", "1 2");
    await ada.press("Deposit");
    await ada.page.getByRole("alert").waitFor();
    await ada.type("Amount", "12");
    await ada.page.getByRole("alert").waitFor({ state: "detached" });
  });
});

function holdsAtReserve(phone: Phone, sum: string): Promise<void> {
  return until(async () => (await phone.fact("At the reserve")) === sum);
}
