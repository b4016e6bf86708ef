// Money that is a member's is on a screen, and her words reach it.

import assert from "node:assert/strict";
import { spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { describe, test } from "node:test";
import { MemoryStore, Wallet } from "../core/index.ts";
import { OURS, THEIRS } from "./bank.ts";
import { LocalFederation, PROGRAM, TIMEOUT_MS, until } from "./federation.ts";
import { Phone } from "./phone.ts";
import { townWith } from "./suite.ts";

describe("at a counter and a bank", () => {
  const { mint, newPage, newPhone, keeper } = townWith("--unit", "EUR", "--decimals", "2");

  async function member(): Promise<Phone> {
    const phone = await newPhone();
    await phone.press("Join the mint");
    await phone.go("Deposit");
    await phone.press(/play money/);
    await phone.sees("100.00 EUR");
    await phone.press("All of it");
    await phone.press("Deposit");
    await phone.sees("Done");
    return phone;
  }

  test("cash that is not collected is shown, and can be brought back", async () => {
    const [ada, teller] = [await member(), new Phone(await newPage())];
    await ada.go("Redeem");
    await ada.type("Amount", "60");
    await ada.page.getByLabel("In cash").check();
    await ada.press("Redeem");
    await ada.press("Redeem it");
    const key = await keeper("teller", "add", "Kiosk", "--limit", "100.00");
    teller.page.setDefaultTimeout(TIMEOUT_MS);
    await teller.page.goto(`${mint.node("reserve").url}/teller`);
    await teller.page.getByLabel("Key").fill(key);
    await teller.press("Open the counter");
    await teller.type("The member's reference", await ada.read("Reference"));
    await teller.type("Amount", "25");
    await teller.press("Hand cash out");
    await teller.press("Enter it");
    await teller.sees("✓ Hand out 25.00 EUR now");

    await ada.go();
    await ada.sees("35.00 EUR waits for you at the counter.");
    await ada.press("Bring it back");
    await ada.press("Move it");
    await ada.sees("35.00 EUR");
    await ada.press("All of it");
    await ada.press("Deposit");
    await ada.sees("Done");
    await ada.holds("75.00 EUR");
  });

  test("such cash is found by a restore, and other words cannot take the place of its own", async () => {
    const [ada, bo, heir] = [await member(), await member(), await newPhone()];
    await ada.go("Redeem");
    await ada.type("Amount", "100");
    await ada.page.getByLabel("In cash").check();
    await ada.press("Redeem");
    await ada.press("Redeem it");
    await ada.read("Reference");
    await heir.restore(await ada.words());
    await heir.sees(/^Your money is at the reserve, where these 12 words have 100.00\sEUR/);
    await heir.sees("100.00 EUR waits for you at the counter.");
    await heir.go("Use other 12 words");
    await heir.sees(/^The 12 words here have 100.00\sEUR at the reserve/);

    const store = new MemoryStore();
    await Wallet.join(store, mint.invite, { words: await ada.words() }).then((it) => it.resume());
    const options = { words: await bo.words(), replacesEmpty: true };
    await assert.rejects(Wallet.join(store, mint.invite, options), /money at the reserve/);
  });

  test("a link with a token, as a shop's refund has, offers that token", async () => {
    const [ada, bo] = [await member(), await member()];
    await bo.page.goto(`${mint.walletUrl.split("#")[0]}#${await ada.send("2.50")}`);
    await bo.press("Receive");
    await bo.sees("Done");
    await bo.holds("102.50 EUR");
  });

  test("cash can be brought back on the command line too, once", async () => {
    const cy = (...command: string[]) => mint.wallet("cy", ...command);
    await cy("join", mint.invite);
    await cy("faucet", "60");
    await cy("cash-out", "40", "--cash", "--from-account");
    for (const _ of [1, 2]) await cy("cash-out", "--cash", "--bring-back");
    assert.match(await cy("--json", "account"), /\b6000\b/);
  });

  test("a bank is offered only if there is one, and money that comes back is news", async () => {
    const ada = await member();
    await ada.go("Redeem");
    await ada.page.getByLabel("In cash").waitFor();
    assert.equal(await ada.page.getByLabel("To my bank").count(), 0);
    await keeper("bank", OURS, "--name", "Hafen");
    await ada.go("Redeem");
    await ada.type("Amount", "30");
    await ada.page.getByLabel("To my bank").check();
    await ada.type("Your IBAN", THEIRS);
    await ada.type("The account holder's name", "Ada");
    await ada.press("Redeem");
    await ada.press("Redeem it");
    await ada.sees("Ordered");
    await ada.go();
    await ada.sees(/^30.00\sEUR waits for the keeper's transfer/);
    await keeper("cancel", /<EndToEndId>(\w+)/.exec(await keeper("export", "monday"))![1]!);
    await ada.page.reload();
    await ada.sees(/^30.00\sEUR has come to your account/);
  });
});

describe("once a wound-down mint is off", () => {
  const { mint, member, newPhone, keeper } = townWith();
  const words = { moved: "", lost: "", typed: "" };
  let invite: string;

  async function atTheReserve(words: string): Promise<string> {
    const heir = await newPhone();
    await heir.type("Invite code", invite);
    await heir.restore(words);
    await heir.go("Reserve");
    await until(async () => /\d/.test(await heir.fact("At the reserve")));
    return heir.fact("At the reserve");
  }

  async function onTheCommandLine(name: string, words: string): Promise<string> {
    // The search for notes gets no answer, and the wallet is made all the same.
    const restore = ["wallet", "--folder", name, "--timeout", "3", "restore", invite];
    await until(async () => {
      const child = spawn(PROGRAM, restore, { cwd: mint.folder });
      child.stdin.end(words);
      await once(child, "exit");
      return mint.wallet(name, "words").catch(() => {});
    });
    return mint.wallet(name, "--json", "account");
  }

  test("the words reach what was redeemed since, or moved", async () => {
    const [ada, bo] = await Promise.all([member("2,000"), member("2,000")]);
    [words.moved, words.lost] = [await ada.words(), await bo.words()];
    for (const phone of [ada, bo]) await phone.redeem("500").then(() => phone.sees("Done"));
    await bo.page.close();
    for (const command of [
      ["join", mint.invite],
      ["faucet", "900"],
      ["deposit", "700"],
      ["redeem", "300"],
    ])
      await mint.wallet("cy", ...command);
    await mint.wallet("cy", "redeem", "200", "--key", "rent");
    words.typed = /(?:[a-z]+ ){11}[a-z]+/.exec(await mint.wallet("cy", "--json", "words"))![0];
    await mint.amend("--wind-down", "We close.");
    await until(async () => (await fetch(`${mint.node("gateway-0").url}/amendments/1`)).ok);
    await ada.redeem("1,500");
    await ada.sees("Done");
    await ada.go();
    await ada.press("Put it in reach of my words");
    await ada.sees("Move 500 to your own address?");
    await ada.press("Move it");
    await ada.sees("Done");

    const pids = ["gateway-0", ...[0, 1, 2, 3].map((it) => `guardian-${it}`)].map(
      (it) => mint.node(it).pid,
    );
    for (const pid of pids) process.kill(pid, "SIGKILL");
    const goAlone = () => keeper("go-alone", "--single-copy");
    await until(async () => (invite = /hminvite\w+/.exec(await goAlone())?.[0] ?? ""));
    assert.equal(await atTheReserve(words.moved), "10,000");
    assert.match(await onTheCommandLine("heir", words.moved), /\b10000\b/);
  });

  test("the words reach what a lost device had redeemed before, in either wallet", async () => {
    assert.equal(await atTheReserve(words.lost), "8,500");
    assert.equal(await atTheReserve(words.typed), "700");
    assert.equal(JSON.parse(await onTheCommandLine("bo", words.lost)).amount, 8500);
  });
});

test("the command line pays no account that only a successor at another reserve knows", async (t) => {
  const [mint, other] = [new LocalFederation(), new LocalFederation()];
  t.after(() => Promise.all([mint.stop(), other.stop()]));
  await Promise.all([mint.start(), other.start()]);
  const cy = (...command: string[]) => mint.wallet("cy", ...command);
  const [own, there] = [
    await cy("join", mint.invite),
    await other.wallet("cy", "join", other.invite),
  ].map((said) => /hmaddr1\w+/.exec(said)![0]);
  await cy("faucet", "900");
  await cy("deposit", "500");
  await mint.amend("--wind-down", "We close.", "--successor", other.invite);
  await until(async () => (await fetch(`${mint.node("gateway-0").url}/amendments/1`)).ok);
  for (const command of ["redeem", "transfer"])
    await assert.rejects(cy(command, "100", "--to", there!), /has another reserve/);
  await cy("redeem", "500");
  assert.deepEqual([...new Set((await cy("--json", "account")).match(/hmaddr1\w+/g))], [own]);
});

describe("the command line at a mint with a fee", () => {
  const { mint } = townWith("--note-fee", "1");

  for (const command of ["send", "pay"])
    test(`pays for change once if \`${command}\` is killed as that is made`, async (t) => {
      const [cut, whole] = [`${command}-cut`, `${command}-whole`];
      let child: ChildProcess | undefined;
      const proxy = createServer(async (request, response) => {
        const init =
          request.method === "POST"
            ? { method: "POST", body: new Uint8Array(await buffer(request)) }
            : {};
        const answer = await fetch(mint.node("gateway-0").url + request.url, init);
        if (request.url === "/submit" && answer.ok) child?.kill("SIGKILL");
        response.writeHead(answer.status).end(Buffer.from(await answer.arrayBuffer()));
      });
      await once(proxy.listen(0, "127.0.0.1"), "listening");
      t.after(() => proxy.close().closeAllConnections());
      const gateway = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
      const stall = await Wallet.join(new MemoryStore(), mint.invite, { patienceMs: TIMEOUT_MS });
      const payment = [
        "--yes",
        command,
        command === "pay" ? stall.request({ amount: 740n }) : "740",
      ];
      for (const name of [cut, whole])
        for (const step of [
          ["join", mint.invite],
          ["faucet", "5000"],
          ["--yes", "deposit", "5000"],
        ])
          await mint.wallet(name, ...step);
      const patient = ["--timeout", String(TIMEOUT_MS / 1000), "--gateway", gateway];
      child = spawn(PROGRAM, ["wallet", "--folder", cut, ...patient, ...payment], {
        cwd: mint.folder,
      });
      assert.deepEqual(await once(child, "exit"), [null, "SIGKILL"]);
      for (const name of [cut, whole]) await mint.wallet(name, ...payment);
      assert.equal(await mint.wallet(cut, "balance"), await mint.wallet(whole, "balance"));
    });
});
