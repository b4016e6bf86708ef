// Asking for a payment and paying one, at a mint that counts in euros.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { MemoryStore, verifyProof, Wallet } from "../core/index.ts";
import { LocalFederation, TIMEOUT_MS, until } from "./federation.ts";
import { launch, Phone, photograph } from "./phone.ts";

const MEMO = "<b>Beans</b> & 2 × café https://a.example";

test("payment requests", async (suite) => {
  const mint = new LocalFederation();
  suite.after(() => mint.stop());
  const [browser] = await Promise.all([launch(), mint.start("--unit", "EUR", "--decimals", "2")]);
  suite.after(() => browser.close());
  const [ada, bo] = await Promise.all([
    Phone.open(browser, mint.walletUrl),
    Phone.open(browser, mint.walletUrl, "de-DE"),
  ]);
  await Promise.all([ada.press("Join the mint"), bo.press("Join the mint")]);
  await ada.go("Deposit");
  await ada.press(/100.00.EUR of play money/);
  await ada.sees("100.00 EUR");
  await ada.type("Amount", "100");
  await ada.press("Deposit");
  await ada.sees("Done");

  const ask = async (amount: string) => {
    await bo.go("Receive");
    await photograph(bo.page, "request-receive");
    await bo.go("Receive", "Ask for an amount");
    await bo.type("Amount", amount);
    await bo.type("What it is for", MEMO);
    await photograph(bo.page, "request-form");
    await bo.press("Show the request");
    return bo.read("Request");
  };
  const take = async (token: string, outcome: string | RegExp) => {
    await bo.type("The payer's token", token);
    await bo.press("Receive");
    await bo.sees(outcome);
  };

  await suite.test("an offline payee is paid, and its memo stays text", async () => {
    await bo.holds("0,00 EUR");
    await bo.setOffline(true);
    await ask("12,50");
    await photograph(bo.page, "request-shown");
    await ada.go("Send");
    await photograph(ada.page, "request-send");
    await ada.go("Send", "Pay a request");
    await ada.beUnhurried();
    await ada.scan(bo);
    await ada.sees("Pay 12.50 EUR?");
    assert.equal(await ada.fact("The payee wrote"), MEMO);
    await photograph(ada.page, "request-question");
    await ada.press(/^Pay \d/);
    const token = await ada.read("Token");
    await photograph(ada.page, "request-answer");
    await take(token, "Paid");
    await photograph(bo.page, "request-paid");
    await bo.go();
    await bo.sees(/^12,50.EUR more is paid/);
    await photograph(bo.page, "request-home");
    await bo.setOffline(false);
    await bo.holds("12,50 EUR");
  });

  await suite.test("a payee sees what is missing, and an offline payer pays the rest", async () => {
    await ask("7,40");
    await take(await ada.send("7.04"), "0,36 EUR missing");
    await photograph(bo.page, "request-missing");
    await bo.page.getByRole("link", { name: /^Ask for the missing/ }).click();
    const link = await bo.read("Request");
    await ada.setOffline(true);
    await ada.page.goto(link);
    await ada.sees(/^You are offline/);
    await ada.press(/^Pay \d/);
    await take(await ada.read("Token"), "Paid");
    await ada.setOffline(false);
    await ada.page.goto(link);
    await ada.sees(/already made a payment/);
    await photograph(ada.page, "request-again");
  });

  await suite.test("a shop on another origin is paid, and one that refuses is not", async (t) => {
    const shop = await Wallet.join(new MemoryStore(), mint.invite, { patienceMs: TIMEOUT_MS });
    const server = createServer(async (request, response) => {
      response.setHeader("Access-Control-Allow-Origin", "*");
      response.setHeader("Access-Control-Allow-Headers", "Content-Type");
      if (request.method !== "POST") return response.end();
      const { answer } = await shop.takeDelivery(await json(request), ({ id }) => id === "A-1");
      return response.end(JSON.stringify(answer));
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    t.after(() => server.close().closeAllConnections());
    const deliverTo = `http://127.0.0.1:${(server.address() as AddressInfo).port}/pay`;
    const pay = async (id: string, outcome: string | RegExp) => {
      const request = shop.request({ amount: 1999n, id, memo: "Beans", deliverTo });
      await ada.page.goto(mint.walletUrl.replace(/#.*/, `#${request}`));
      await ada.sees("Pay 19.99 EUR?");
      await photograph(ada.page, "shop-question");
      await ada.press(/^Pay \d/);
      await ada.sees(outcome);
      await photograph(ada.page, `shop-${id}`);
    };
    await pay("A-1", "The shop has confirmed it.");
    await ada.page.getByText("Proof of payment").click();
    assert.equal(verifyProof(shop.mint, await ada.read("Proof")).id, "A-1");
    await pay("A-2", /was cancelled.*The money came back/);
    await ada.holds("60.11 EUR");
    assert.equal((await shop.overview()).balance.spendable, 1999n);

    const cy = (...command: string[]) => mint.wallet("cy", ...command);
    await cy("join", mint.invite);
    await cy("receive", (await shop.send(500n)).token!);
    await assert.rejects(cy("pay", shop.request({ amount: 500n, id: "A-2", deliverTo })), /732/);
    await cy("pay", shop.request({ amount: 500n, id: "A-1", deliverTo }));
    assert.equal((await shop.overview()).balance.spendable, 1999n);
  });

  await suite.test("a mint that winds down says so, and takes no deposit", async () => {
    // Its date looks like the start of an id, as a piece of the invite may by chance.
    const notice = "We close <b>in May</b>, on 20270531.";
    await mint.amend("--wind-down", notice, "--successor", mint.invite);
    await until(async () => (await fetch(`${mint.node("gateway-0").url}/amendments/1`)).ok);
    await ada.page.reload();
    await ada.sees(notice);
    await photograph(ada.page, "closing");
    assert.equal(await ada.page.getByRole("link", { name: "Deposit", exact: true }).count(), 0);
    await ada.go("Reserve");
    await ada.read("Your account");
    assert.equal(await ada.page.getByRole("button", { name: /Deposit|play money/ }).count(), 0);
    const library = await Wallet.join(new MemoryStore(), mint.invite, { patienceMs: TIMEOUT_MS });
    await until(async () => (await library.checkOvertaken(), (await library.overview()).windDown));
    await assert.rejects(library.deposit(1n), /This mint is closing, and takes no more deposits/);
    await photograph(ada.page, "closing-deposit");
  });

  assert.deepEqual(Phone.errors, []);
});
