import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { LocalFederation, TIMEOUT_MS, until } from "./federation.ts";
import { launch, photograph } from "./phone.ts";

test("the dashboard shows a killed guardian, and a convicted one", async (suite) => {
  const mint = new LocalFederation();
  suite.after(() => mint.stop());
  const [browser] = await Promise.all([launch(), mint.start("--unit", "EUR", "--decimals", "2")]);
  suite.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1000, height: 760 } });
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.goto(await mint.dashboard("guardian-0"));
  const row = page.locator('#guardians [data-guardian="2"]');
  await row.getByText("up", { exact: true }).waitFor();
  await page.getByText("the reserve held 0.00 EUR, and the mint owed 0.00 EUR.").waitFor();
  await page
    .locator('#links [data-link="2"]')
    .getByText(/\(source \w+\)/)
    .waitFor();
  await page
    .locator('#links [data-link="2"]')
    .getByText(/^TCP, \d+ ms/)
    .first()
    .waitFor();
  await page.getByText(/^free of [\d,.]+ GB/).waitFor();
  await page.getByText(/^in use of [\d,.]+ GB/).waitFor();
  await page
    .locator("#invite")
    .getByText(/^hminvite1/)
    .waitFor();

  process.kill(mint.node("guardian-2").pid, "SIGKILL");
  await row.getByText("down", { exact: true }).waitFor();
  await page.locator("#down").getByText("guardian-2").waitFor();
  await photograph(page, "dashboard-killed");

  // It comes back with its keys and its disk, and lies about every share.
  const { charter } = JSON.parse(readFileSync(join(mint.folder, "mint/federation.json"), "utf8"));
  const { peer_address, client_address, url } = charter.guardians[2];
  writeFileSync(join(mint.folder, "orders"), JSON.stringify({ bad_shares: 1 }));
  const files =
    "--federation mint/federation.json --keys mint/keys/guardian-2 --data mint/data/guardian-2";
  const ports = `--listen-peers ${peer_address} --listen-clients ${client_address} --listen-http ${new URL(url).host}`;
  mint.spawn(...`cheat --orders orders ${files} ${ports}`.split(" "));
  await row.getByText("up", { exact: true }).waitFor();

  await mint.wallet("ada", "join", mint.invite);
  await mint.wallet("ada", "faucet", "1000000");
  await mint.wallet("ada", "deposit", "1250.05");
  await page.locator("#deposited").getByText("1,250.05 EUR").waitFor();
  await page.locator("#unpaid_amount").getByText("0.00 EUR").waitFor();
  await until(async () => {
    await mint.wallet("ada", "deposit", "1");
    return row.getByText("convicted").isVisible();
  });
  await page.locator('#charges [data-guardian="2"][data-offence="bad_share"]').waitFor();
  await page.locator('#guardians [data-convicted="false"]').nth(2).waitFor();
  await photograph(page, "dashboard-convicted");

  await page.getByText("Fully backed").waitFor();
  process.kill(mint.node("guardian-0").pid, "SIGKILL");
  await page.getByText("Fully backed").waitFor({ state: "hidden" });
});
