// A stall hands over the goods on the word "Paid", and calls no real payment none.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { photograph, type Phone } from "./phone.ts";
import { townWith } from "./suite.ts";

describe("a stall", () => {
  const { member, newPhone } = townWith();

  /** The stall is offline, and takes 700 in a token that is not locked and then 40 in one that is. */
  async function payInParts() {
    const [ada, stall] = await Promise.all([member("2,000"), member()]);
    await stall.setOffline(true);
    await stall.ask("740");
    const first = await ada.send("700");
    await stall.take(first);
    await stall.sees("40 missing");
    await stall.take(await ada.pay(await askForRest(stall)));
    return { ada, stall, first };
  }

  test("is not paid until every part is final, and asks again for a part that fails", async () => {
    const { ada, stall, first } = await payInParts();
    assert.equal(await stall.outcome(), "Not final");
    await photograph(stall.page, "stall-rest");
    await ada.receive(first, "Done");
    await stall.setOffline(false);
    await stall.sees("700 missing");
    await photograph(stall.page, "stall-part-failed");
    await stall.take(await ada.pay(await askForRest(stall)));
    assert.equal(await stall.outcome(), "Paid");
    await stall.holds("740");
  });

  test("misses nothing of a sale that is settled, and cannot ask for its rest again", async () => {
    const { stall } = await payInParts();
    await stall.outcome();
    await stall.setOffline(false);
    await stall.holds("740");
    assert.deepEqual(await stall.page.locator(".history .badge").allInnerTexts(), ["Paid", "Paid"]);
    await photograph(stall.page, "stall-settled");
    await stall.page.evaluate(() => void (location.hash = "ask/0"));
    assert.equal(await stall.outcome(), "Paid");
    await photograph(stall.page, "stall-first-part");
    assert.equal(await stall.page.getByText(/missing/).count(), 0);
  });

  for (const first of ["700", "740"])
    test(`gives nothing back for ${first} that is not final`, async () => {
      const [ada, stall] = await Promise.all([member("2,000"), member()]);
      await stall.setOffline(true);
      const link = await stall.ask("740");
      await stall.take(await ada.send(first));
      await stall.outcome();
      await stall.receive(await ada.pay(link), "Paid");
      assert.match(await stall.page.locator(".outcome p").innerText(), /is not final/);
    });

  test("that was closed before the rest came misses nothing once that is taken", async () => {
    const [ada, closed] = await Promise.all([member("2,000"), member()]);
    await closed.ask("740");
    await closed.take(await ada.send("400"));
    const token = await ada.pay(await askForRest(closed));
    const stall = await closed.newTab();
    await closed.page.close();
    await stall.receive(token, "Paid");
    await stall.holds("740");
    assert.deepEqual(await stall.page.locator(".history .badge").allInnerTexts(), ["Paid", "Paid"]);
  });

  test("is paid by each of two who pay one request", async () => {
    const [ada, bo, stall] = await Promise.all([member("1,000"), member("1,000"), member()]);
    await stall.setOffline(true);
    const link = await stall.ask("740");
    for (const token of await Promise.all([ada.pay(link), bo.pay(link)])) {
      await stall.take(token);
      assert.equal(await stall.outcome(), "Paid");
      await photograph(stall.page, "stall-second-payer");
      await stall.go("Receive");
    }
    await stall.setOffline(false);
    await stall.holds("1,480");
  });

  test("still waits after a reload, and keeps no trace of that in its storage", async () => {
    const [ada, stall] = await Promise.all([member("1,000"), member()]);
    const link = await stall.ask("740");
    await stall.page.route("**/submit", (route) => route.abort());
    await stall.page.reload();
    await stall.take(await ada.pay(link));
    assert.equal(await stall.outcome(), "Paid");
    assert.equal(await stall.page.evaluate(() => sessionStorage.length), 0);
  });

  test("that was lost recovers the payment on a new phone, and files it as received", async () => {
    const [ada, closed] = await Promise.all([member("1,000"), member()]);
    const token = await ada.pay(await closed.ask("740"));
    const stall = await newPhone();
    await stall.restore(await closed.words());
    await stall.holds("740");
    await stall.go("Receive");
    await stall.take(token);
    assert.doesNotMatch(await stall.outcome(), /no new payment/);
    await photograph(stall.page, "stall-lost");
    await stall.press("Recover it");
    await stall.sees("Done");
    await photograph(stall.page, "stall-recovered");
    await stall.holds("740");
    assert.match(await stall.page.locator(".history a").first().innerText(), /^Received/);

    // The restore had found that one. Only the button can bring a token that is made after it.
    await stall.go("Receive");
    await stall.take(await ada.pay(await closed.ask("30")));
    await stall.press("Recover it");
    await stall.sees("Done");
    await stall.holds("770");
  });
});

async function askForRest(stall: Phone): Promise<string> {
  await stall.page.getByRole("link", { name: /^Ask for the missing/ }).tap();
  return stall.read("Request");
}
