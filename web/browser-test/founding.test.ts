// docs/installing.md, with its commands as they stand there and the package's files. Five machines share this one, so
// paths and ports are moved. The test stands in for systemd, and Pebble for Let's Encrypt.

import assert from "node:assert/strict";
import { X509Certificate, createHash } from "node:crypto";
import { existsSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { Bank, THEIRS } from "./bank.ts";
import { LocalFederation } from "./federation.ts";
import { Machine, freePorts, startPebble } from "./machine.ts";
import { Phone, launch } from "./phone.ts";

const PAGE = readFileSync("../docs/installing.md", "utf8");

/** The commands of the page's step with this number, with our values for its examples. */
function step(number: number, values: Record<string, string> = {}): string {
  const block = new RegExp(`^${number}\\. (?:(?!^\\d+\\. )[^])*?\`\`\`sh\n([^]*?)\`\`\``, "m");
  return Object.entries(values).reduce(
    (text, [example, ours]) => text.replaceAll(example, ours),
    block.exec(PAGE)![1]!,
  );
}

test("the manual leads from the package to a deposit, a sale, a cash-out and books that agree", async (suite) => {
  const town = new LocalFederation();
  suite.after(() => town.stop());
  const port = await freePorts(suite);
  const [RESERVE, SERVE, ACME, METRICS] = [port, port + 1, port + 2, port + 3];
  const directory = await startPebble(suite, town.folder, ACME, port + 4);

  const keeper = new Machine(suite, town, "keeper", { reserve: RESERVE, serve: SERVE });
  keeper.configure("reserve", { listen: `127.0.0.1:${RESERVE}`, listen_metrics: "127.0.0.1:0" });
  keeper.configure("serve", {
    listen: `127.0.0.1:${SERVE}`,
    listen_metrics: `127.0.0.1:${METRICS}`,
    listen_acme: `127.0.0.1:${ACME}`,
    acme_directory: directory,
    threads: "2",
  });
  const operators = ["St. Mary’s Credit Union", "Quay", "Pier", "Dock"].map((name, number) => {
    const first = port + 8 + 3 * number;
    const machine = new Machine(suite, town, String(number), { guardian: first + 2 });
    const [listen_peers, listen_clients, listen_http] = [0, 1, 2].map(
      (i) => `127.0.0.1:${first + i}`,
    ) as [string, string, string];
    machine.configure("guardian", { listen_peers, listen_clients, listen_http, threads: "2" });
    return { machine, values: { "Harbor Co-op": name, "guardian.harbor.example": listen_peers } };
  });

  const domain = { "mint.harbor.example": "localhost" };
  const reserve = await keeper.run(step(3, domain));
  assert.equal(await keeper.run(step(3, domain)), reserve);
  await assert.rejects(keeper.run(step(3)), /this machine serves localhost/);

  // Each operator is cut short once, before any code has come. Later all paste the same chat.
  const founders = await Promise.all(
    operators.map(async ({ machine, values }) => {
      const command = step(5, { ...values, "--reserve KEY,URL": reserve });
      const printed: string = await machine.run(command).catch((error) => error.stdout);
      return { machine, command, code: /^ {2}(hm\w+)$/m.exec(printed)![1]! };
    }),
  );
  const chat = founders.map(({ code }) => `Mine is ${code}.\n`).join("");
  const answer = (number: number, word: string) =>
    founders[number]!.machine.run(founders[number]!.command, `${chat}\n${word}\n`);
  const [, ...said] = await Promise.all([
    assert.rejects(answer(0, "no"), /the guardian is not started/),
    ...[1, 2, 3].map((number) => answer(number, "Yes")),
  ]);
  const wary = founders[0]!.machine;
  assert.deepEqual(wary.started, []);
  await assert.rejects(answer(0, "yes"), /its ceremony is over/);
  said.push(await wary.run("harbormint setup run --service", "yes\n"));
  const fingerprints = new Set(said.map((it) => /^ {2}(\w{64})$/m.exec(it)![1]!));
  assert.equal(fingerprints.size, 1);

  const open = (FINGERPRINT: string) =>
    keeper.run(step(7, { FINGERPRINT, ...operators[1]!.values }));
  await assert.rejects(open("0".repeat(64)), /has another fingerprint/);
  assert(!existsSync(keeper.path("/etc/harbormint/federation.json")));
  const link = await open([...fingerprints][0]!);
  assert.equal(await open([...fingerprints][0]!), link);
  assert(link.startsWith(`https://localhost:${SERVE}/#hminvite1`), link);
  const invite = `harbormint setup invite --federation etc/harbormint/federation.json --web-wallet https://localhost:${SERVE} --gateway`;
  await assert.rejects(keeper.run(`${invite} http://mint.local`), /blocks http:\/\/mint.local/);
  await assert.rejects(keeper.run(`${invite} https://localhost:${RESERVE}`), /read \/federation/);

  const [profile, naming] = step(8, {
    "mint.harbor.example:7410": `localhost:${RESERVE}`,
    "/var/": keeper.path("/var/"),
  }).split("\n");
  const asKeeper = (command: string) => keeper.run(`${profile}\n${command}`);
  await asKeeper(naming!);

  const { publicKey } = new X509Certificate(
    readFileSync(keeper.path("/etc/harbormint/tls/fullchain.pem")),
  );
  const pin = createHash("sha256").update(publicKey.export({ type: "spki", format: "der" }));
  const browser = await launch(
    "localhost",
    `--ignore-certificate-errors-spki-list=${pin.digest("base64")}`,
  );
  suite.after(() => browser.close());
  const [ada, stall] = await Promise.all([Phone.open(browser, link), Phone.open(browser, link)]);
  for (const phone of [ada, stall]) {
    await phone.press("Join the mint");
    await phone.holds("0.00 EUR");
  }
  await ada.go("Deposit");
  const bank = new Bank(keeper.path("statement.xml"));
  bank.credit("50.00", await ada.read("Reference"));
  bank.writeStatement("50.00");
  await asKeeper(step(10));
  await ada.go(/^50.00 EUR has come/);
  for (const button of ["All of it", "Deposit", "Deposit it"]) await ada.press(button);
  await ada.sees("Done");

  await stall.take(await ada.pay(await stall.ask("12.50")));
  await stall.press("Receive it");
  await stall.sees("Paid");
  await stall.go("Redeem");
  await stall.type("Amount", "12.34");
  await stall.page.getByLabel("To my bank").check();
  await stall.type("Your IBAN", THEIRS);
  await stall.type("The account holder's name", "Stall 4");
  await stall.press("Redeem");
  await stall.press("Redeem it");
  await stall.sees(/transfers it to your bank account/);

  await asKeeper(step(12));
  const transfers = readFileSync(keeper.path("transfers.xml"), "utf8");
  assert.match(transfers, new RegExp(`>12.34<.*\n.*Stall 4.*${THEIRS}`));
  bank.debit("12.34", transfers);
  bank.writeStatement("37.65");
  await assert.rejects(asKeeper(step(13)), { code: 1 });
  bank.writeStatement("37.66");
  assert.match(await asKeeper(step(13)), /with 0.00 EUR to spare/);
  const audit = `harbormint audit --json --timeout 180 ${link.split("#")[1]}`;
  assert.equal(JSON.parse(await keeper.run(audit)).backed, true);
  assert.deepEqual(Phone.errors, []);
});
