// Two members' day, in Chromium. Each test goes on from where the one before left off.

import assert from "node:assert/strict";
import { test } from "node:test";
import { lock } from "../core/protocol/locks.ts";
import { LockedTokenText } from "../core/protocol/text.ts";
import { LocalFederation, until } from "./federation.ts";
import { launch, Phone, photograph } from "./phone.ts";

test("the web wallet", async (suite) => {
  const mint = new LocalFederation();
  suite.after(() => mint.stop());
  const [browser] = await Promise.all([launch(), mint.start()]);
  suite.after(() => browser.close());
  const open = () => Phone.open(browser, mint.walletUrl);
  const [ada, bo] = await Promise.all([open(), open(), mint.wallet("cy", "join", mint.invite)]);
  const cy = (...command: string[]) => mint.wallet("cy", ...command);
  const tokenIn = (printed: string) => /hm(token|locked|payee)1\w+/.exec(printed)![0];

  let hasFailed = false;
  const step = (name: string, work: () => Promise<void>) =>
    suite.test(name, { skip: hasFailed }, async () => {
      hasFailed = true;
      await work();
      assert.deepEqual(Phone.errors, []);
      hasFailed = false;
    });

  await step("joins and deposits", async () => {
    await photograph(ada.page, "welcome");
    await Promise.all([ada.press("Join the mint"), bo.press("Join the mint")]);
    await ada.holds("0");
    await photograph(ada.page, "empty");
    await Promise.all([ada.confirmBackup(), bo.confirmBackup()]);
    await ada.askToDeposit("5000");
    await ada.page.getByText("Receipt", { exact: true }).click();
    await ada.sees(/^Signed by [34] of the 4/);
    await photograph(ada.page, "receipt");
    await ada.holds("5,000");
  });

  await step("loads and pays with no network, and the command line receives", async () => {
    await ada.setOffline(true);
    await ada.page.reload();
    const gateway = `${mint.node("gateway-0").url}/ready`;
    await assert.rejects(
      ada.page.evaluate((url) => fetch(url), gateway),
      /Failed to fetch/,
    );
    const token = await ada.send("250");
    assert.match(await cy("receive", token), /250/);
    await ada.setOffline(false);
    await ada.press("See if it is collected");
    await ada.sees("Collected");
    await ada.holds("4,750");
  });

  await step("receives from the command line, once", async () => {
    const token = tokenIn(await cy("send", "100"));
    await bo.receive(token, "Done");
    await bo.receive(token, /had this token before/);
    await photograph(bo.page, "receive");
    await ada.receive(token, /^This money was already spent/);
    await bo.holds("100");
  });

  await step("scans a loop of QR codes with both phones offline", async () => {
    await Promise.all([ada.setOffline(true), bo.setOffline(true)]);
    await ada.send("127");
    await ada.sees(/Part 1 of [3-9]/);
    await photograph(ada.page, "payment");
    await bo.go("Receive");
    await bo.scan(ada);
    await bo.sees("Not final");
    await photograph(bo.page, "not-final");
    await Promise.all([ada.setOffline(false), bo.setOffline(false)]);
    await bo.holds("227");
  });

  await step("takes back a token, which is then worthless", async () => {
    const token = await ada.send("40");
    await ada.press("Take it back");
    await ada.press("Yes, take it back");
    await ada.sees("Taken back");
    await assert.rejects(cy("receive", token), /201/);
    await ada.holds("4,623");
  });

  await step("a locked payment is taken offline, by the payee alone and once", async () => {
    await bo.setOffline(true);
    const token = await ada.send("300", await bo.address());
    await photograph(bo.page, "address");
    await ada.receive(token, /locked to someone else/);
    await bo.receive(token, "Not final");
    await bo.sees(/^Only you can spend this/);
    await bo.page.reload();
    await bo.receive(token, /had this token before/);
    await bo.setOffline(false);
    await bo.holds("527");
  });

  await step("locked notes pass to the command line and back", async () => {
    const sent: Buffer[] = [];
    ada.page.on("request", (request) => sent.push(request.postDataBuffer() ?? Buffer.of()));
    const token = await ada.send("23", tokenIn(await cy("address")));
    await cy("receive", "--offline", token);
    await cy("check");
    // A serial would tell the gateway whom Ada has paid, so it leaves only when she asks.
    const { payee, notes } = LockedTokenText.parse(token);
    const shown = () =>
      notes.filter((note) => Buffer.concat(sent).includes(lock(payee, note).serial, "hex"));
    assert.deepEqual(shown(), []);
    await ada.press("See if it is collected");
    await ada.sees("The payee has collected it.");
    assert.deepEqual(shown(), notes.slice(-1), "any but the largest would betray the padding");
    await bo.receive(tokenIn(await cy("lock", "73", "--to", await bo.address())), "Done");
    await bo.holds("600");
  });

  await step("a page that dies before the answer comes loses nothing", async () => {
    await ada.askToRedeem("300");
    // Requests reach the mint, but the page gets no answer for as long as it lives.
    let isDead = false;
    await ada.page.route("**/submit", async (route) => {
      await (isDead ? route.continue() : route.fetch()).catch(() => {});
    });
    await ada.press("Redeem it");
    const status = `${mint.node("guardian-0").url}/status`;
    await until(async () => (await (await fetch(status)).json()).redeemed === 300);
    await ada.go();
    await ada.sees("Waiting");
    ada.page.once("framenavigated", () => {
      isDead = true;
    });
    await ada.page.reload();
    await ada.go("Deposit");
    await ada.sees("5,300");
    await ada.holds("4,000");
    await ada.page.getByText("Waiting").waitFor({ state: "detached" });
    await photograph(ada.page, "home");
  });

  await step("two tabs never pay with the same note", async () => {
    const tab = await bo.newTab();
    for (const token of await Promise.all([bo.send("200"), tab.send("200")]))
      await cy("receive", token);
    await Promise.all([bo.holds("200"), tab.holds("200")]);
    await tab.page.close();
  });

  await step("restores from the 12 words, with an unclaimed token but no spent note", async () => {
    await ada.send("9");
    const words = await ada.words();
    await photograph(ada.page, "settings");
    await ada.page.context().close();

    const again = await open();
    await again.restore(words);
    await again.holds("4,000");
    await cy("receive", await again.send("4000"));
    await again.page.context().close();
  });

  await step("loads and pays when its server is gone too", async () => {
    await mint.stop();
    await bo.go();
    await bo.page.reload();
    await bo.send("1");
  });
});
