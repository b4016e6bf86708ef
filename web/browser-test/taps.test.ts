// A finger that taps twice has answered no question, wherever the question's button appears.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { until } from "./federation.ts";
import { photograph, type Phone } from "./phone.ts";
import { townWith } from "./suite.ts";

describe("a double tap", () => {
  const { member, newPhone } = townWith("--note-fee", "2");

  test("pays no request, and takes no payment back", async () => {
    const [ada, stall] = await Promise.all([member("5000"), member()]);
    await ada.go("Send", "Pay a request");
    await ada.type("The payee's request", await stall.ask("740"));
    await tapTwice(ada, "Look at it", "Pay 740");
    await ada.send("64");
    await tapTwice(ada, "Take it back", "Yes, take it back");
    await ada.page.getByRole("button", { name: "Yes, take it back" }).tap();
    await ada.sees("Taken back");
    await ada.go();
    assert.equal(await ada.page.getByText("Sent, locked").count(), 0);
  });

  test("removes no request", async () => {
    const stall = await member();
    await stall.ask("740", "Eggs");
    await stall.go("Receive");
    await tapTwice(stall, /^Eggs/, "Remove this request");
  });

  test("redeems nothing, and agrees to no restore's fee", async () => {
    const [ada, heir] = await Promise.all([member("5000"), newPhone()]);
    await ada.go("Redeem");
    await ada.type("Amount", "300");
    await tapTwice(ada, "Redeem", "Redeem it");
    await heir.press("I already have 12 words");
    await heir.type("Your 12 words", await ada.words());
    await tapTwice(heir, "Restore my wallet", "Move it here");
  });
});

/** The second tap lands on the question's button as soon as that is there. The page's time stands still for it. */
async function tapTwice({ page }: Phone, first: string | RegExp, yes: string): Promise<void> {
  const button = (name: string | RegExp) =>
    page
      .getByRole("button", { name, exact: true })
      .or(page.getByRole("link", { name, exact: true }));
  await page.clock.install();
  await page.clock.pauseAt(await page.evaluate(() => Date.now() + 60_000));
  await button(first).tap();
  await until(async () => (await page.clock.runFor(20), button(yes).isVisible()));
  const submitted = await page.evaluateHandle(() => {
    const events: Event[] = [];
    addEventListener("submit", (event) => events.push(event));
    return events;
  });
  for (let taps = 0; taps < 4; taps++) {
    await button(yes).tap({ force: true });
    assert.equal(await submitted.evaluate(({ length }) => length), 0, `"${yes}" was answered`);
    await page.clock.runFor(300);
  }
  await photograph(page, `double-tap-${yes}`);
  await page.clock.resume();
  await until(() => button(yes).isEnabled());
}
