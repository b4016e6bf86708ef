// A teller's entry is made once, whichever tap, tab or key repeats it, and its answer stays on the screen.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { Route } from "playwright-core";
import { TIMEOUT_MS, until } from "./federation.ts";
import { Phone } from "./phone.ts";
import { townWith } from "./suite.ts";

describe("a teller", () => {
  const { mint, newPage, newPhone, keeper } = townWith("--unit", "EUR", "--decimals", "2");
  const add = (name: string) => keeper("teller", "add", name, "--limit", "100.00");

  async function open(tab: Phone, key: string): Promise<Phone> {
    tab.page.setDefaultTimeout(TIMEOUT_MS);
    await tab.page.setViewportSize({ width: 390, height: 700 });
    await tab.page.goto(`${mint.node("reserve").url}/teller#${key.trim()}`);
    return tab;
  }

  /** A new teller, who is about to credit a new member with 20.00. */
  async function counterOf(name: string): Promise<Phone> {
    const ada = await newPhone();
    await ada.press("Join the mint");
    await ada.holds("0.00 EUR");
    await ada.go("Deposit");
    const teller = await open(new Phone(await newPage()), await add(name));
    await teller.type("The member's reference", await ada.read("Reference"));
    await teller.type("Amount", "20");
    await teller.press("Take cash in");
    return teller;
  }

  test("who taps twice still sees the answer", async () => {
    const teller = await counterOf("Hasty");
    // However slow this machine is, the second tap comes as soon as the answer is shown.
    await teller.page.evaluate(() => {
      const next = document.getElementById("next")!;
      const tap = () => !next.hidden && (watcher.disconnect(), next.click());
      const watcher = new MutationObserver(tap);
      watcher.observe(next, { attributes: true });
    });
    await teller.press("Enter it");
    await teller.sees("✓ 20.00 EUR is credited");
    await teller.press("Next member");
    await teller.sees(/^Last entry: 20.00 EUR in from RF/);
  });

  test("is not asked about a member whom they have typed over while the reserve was silent", async () => {
    const teller = await counterOf("Patient");
    await teller.press("Go back");
    const held: Route[] = [];
    await teller.page.route("**/teller", (route) => held.push(route), { times: 1 });
    await teller.press("Take cash in");
    await until(() => held.length > 0);
    const stale = held[0]!;
    await teller.type("Amount", "7");
    await stale.continue();
    await (await stale.request().response())!.finished();
    await teller.press("Take cash in");
    await teller.sees("Have you got 7.00 EUR in cash?");
  });

  test("who is followed by another on the same phone credits nothing again", async () => {
    const first = await counterOf("Early");
    await first.press("Enter it");
    await first.sees("✓ 20.00 EUR is credited");
    await keeper("teller", "remove", "Early");
    await first.page.goto("about:blank");
    const second = await open(first, await add("Late"));
    await second.sees("✓ 20.00 EUR is credited");
    assert.match(await keeper("teller", "list"), /^Late has taken in 0.00 EUR/m);
    await second.press("Next member");
    await second.sees("You have taken in 0.00 EUR, and handed out 0.00 EUR.");
  });
});
