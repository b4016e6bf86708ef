// A stallholder types a price at the till of `harbormint shop`, and a phone pays the code that it shows.

import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingHttpHeaders } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { LocalFederation, TIMEOUT_MS, until } from "./federation.ts";
import { launch, Phone, photograph } from "./phone.ts";

const MEMO = "<b>Beans</b> & 2 × café";

test("a till's code is paid in a browser, and the shop's program hears of it", async (t) => {
  const mint = new LocalFederation();
  t.after(() => mint.stop());
  const [browser] = await Promise.all([launch(), mint.start("--unit", "EUR", "--decimals", "2")]);
  t.after(() => browser.close());
  const hooks: { headers: IncomingHttpHeaders; body: string }[] = [];
  const program = createServer(async (request, response) => {
    hooks.push({ headers: request.headers, body: await text(request) });
    response.end();
  });
  await once(program.listen(0, "127.0.0.1"), "listening");
  t.after(() => program.close().closeAllConnections());

  const owner = async (...words: string[]) =>
    (await mint.run("shop", ...words, "--data", "shop")).trim();
  const key = await owner("key", "add", "counter", "--till");
  const secret = Buffer.from((await owner("webhook-secret")).replace("whsec_", ""), "base64");
  const options = {
    data: "shop",
    invite: mint.invite,
    listen: "127.0.0.1:0",
    "wallet-url": mint.walletUrl.split("#")[0]!,
    webhook: `http://127.0.0.1:${(program.address() as AddressInfo).port}/`,
  };
  const shop = mint.spawn(
    "shop",
    ...Object.entries(options).map(([name, it]) => `--${name}=${it}`),
  );
  let log = "";
  shop.stderr.on("data", (line) => (log += line));
  const listening = () => /shop listening.*(http:[^"\s]+\/).*\n/.exec(log)?.[1];
  await until(() => (assert.equal(shop.exitCode, null), listening()));
  const screen = { viewport: { width: 390, height: 760 } };
  const till = new Phone(await browser.newPage({ ...screen, timezoneId: zoneNearNoon() }));
  till.page.setDefaultTimeout(TIMEOUT_MS);
  await till.page.goto(`${listening()}#${key}`);
  const charge = async (price: string) => {
    await till.type("Price in EUR", price);
    await till.type("What it is for (optional)", MEMO);
    await photograph(till.page, "till-price");
    await till.press("Show the code");
    await till.sees("Waiting for the payment…");
  };

  const ada = await Phone.open(browser, mint.walletUrl);
  await ada.press("Join the mint");
  await ada.go("Deposit");
  await ada.press(/play money/);
  await ada.sees("100.00 EUR");
  await ada.type("Amount", "100");
  await ada.press("Deposit");
  await ada.sees("Done");

  await charge("12,50");
  await till.sees(MEMO);
  await photograph(till.page, "till-code");
  await ada.go("Send", "Pay a request");
  await ada.scan(till, till.page.locator("#code"));
  await ada.sees("Pay 12.50 EUR?");
  assert.deepEqual([await ada.fact("The payee wrote"), hooks.length], [MEMO, 0]);
  await ada.press(/^Pay \d/);
  await Promise.all([ada.sees("The shop has confirmed it."), till.sees("✓ Paid")]);
  await photograph(till.page, "till-paid");

  await until(() => hooks.length > 0);
  const { headers, body } = hooks[0]!;
  const signed = [headers["webhook-id"], headers["webhook-timestamp"], body].join(".");
  const signature = createHmac("sha256", secret).update(signed).digest("base64");
  assert.equal(headers["webhook-signature"], `v1,${signature}`);
  const { type, data } = JSON.parse(body);
  assert.deepEqual([type, data.order.amount, data.order.memo], ["order.paid", 1250, MEMO]);

  // A customer who is offline shows a token, and the wallet later delivers that same one.
  await till.press("New sale");
  await charge("3");
  await ada.setOffline(true);
  await ada.page.goto((await till.page.locator("#link").getAttribute("href"))!);
  await ada.sees(/^You are offline/);
  await ada.press(/^Pay \d/);
  await till.page.getByText("The customer cannot scan it, or is offline").click();
  await till.type("The customer's token", await ada.read("Token"));
  await photograph(till.page, "till-token");
  await till.press("Take the token");
  await till.sees("✓ Paid");
  await ada.setOffline(false);
  await ada.sees("The shop has confirmed it.");
  await ada.holds("84.50 EUR");

  // A printed code is paid twice, and the day's takings show each payment as it comes.
  await till.press("New sale");
  await till.press("Printed codes");
  await till.type("What it is for", "Stall 4");
  await till.press("Make the code");
  await till.sees(/Scan this/);
  await photograph(till.page, "till-poster");
  const printed = (await till.page.locator("#poster-link").getAttribute("href"))!;
  await ada.go("Send", "Pay a request");
  await ada.scan(till, till.page.locator("#poster-code"));
  await till.press("Takings");
  await ada.page.getByRole("link", { name: /^Go on at/ }).click();
  for (const price of ["2,5", "1 €"]) {
    await ada.type("Amount", price);
    await photograph(ada.page, "printed-code");
    await ada.press("Go to my wallet");
    await ada.press(/^Pay \d/);
    await ada.sees("The shop has confirmed it.");
    await ada.page.goto(printed);
  }
  await till.sees("19.00 EUR");
  await photograph(till.page, "till-takings");
  await till.page.getByLabel("Search").fill("CAFÉ");
  await till.sees(/^4 sales. The search finds 2, for 15.50\sEUR/);
  await till.sees("19.00 EUR");
  const [file] = await Promise.all([
    till.page.waitForEvent("download"),
    till.press("Save as a file"),
  ]);
  const saved = await text(await file.createReadStream());
  assert.deepEqual([saved.split(MEMO).length, saved.split("Stall 4").length], [3, 3]);
  assert.deepEqual(Phone.errors, []);
});

/** So that the till's day does not end during the test. The sign of these names is the reverse of the offset's. */
function zoneNearNoon(): string {
  const hoursBehind = new Date().getUTCHours() - 12;
  return `Etc/GMT${hoursBehind < 0 ? "" : "+"}${hoursBehind}`;
}
