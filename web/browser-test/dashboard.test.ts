import { execFileSync, spawn } from "node:child_process";
import { mkdirSync, readFileSync, rmSync, statfsSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { LocalFederation, PROGRAM, TIMEOUT_MS, until } from "./federation.ts";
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
  writeFileSync(join(mint.folder, "orders"), JSON.stringify({ bad_shares: 1 }));
  const files = "--orders orders --data mint/data/guardian-2";
  mint.spawn(...`cheat ${files} ${optionsOfGuardian2(mint)}`.split(" "));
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

test("the banner warns of a small disk, fails on a full one, and is green once there is room", async (suite) => {
  const mint = new LocalFederation();
  suite.after(() => mint.stop());
  const [browser] = await Promise.all([launch(), mint.start()]);
  suite.after(() => browser.close());
  const { pid, url } = mint.node("guardian-2");
  process.kill(pid, "SIGKILL");
  await until(() => fetch(url).then(() => false, Boolean));

  // It comes back on an empty tmpfs, which only its own namespace has.
  const disk = join(mint.folder, "disk");
  mkdirSync(disk);
  writeFileSync(join(mint.folder, "password"), "open-sesame-open-sesame");
  const options = `${optionsOfGuardian2(mint)} --dashboard-password-file password --threads 2`;
  const script = `mount -t tmpfs -o size=200m disk disk && exec "$0" guardian --tethered --data disk/data ${options}`;
  const guardian = spawn("unshare", ["--map-root-user", "--mount", "sh", "-c", script, PROGRAM], {
    cwd: mint.folder,
    stdio: ["pipe", "ignore", "inherit"],
  });
  suite.after(() => void guardian.kill("SIGKILL"));
  await until(() => fetch(url).then(Boolean, () => false));

  const page = await browser.newPage({
    httpCredentials: { username: "", password: "open-sesame-open-sesame" },
  });
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.goto(url);
  const shows = (health: string, text: RegExp) =>
    page.locator(`#health[data-health="${health}"]`).filter({ hasText: text }).waitFor();
  await shows("degraded", /Ordering works.*only \d{3} MB of disk are left/s);
  await photograph(page, "dashboard-small-disk");

  const filler = `/proc/${guardian.pid}/root${disk}/filler`;
  const { bavail, bsize } = statfsSync(join(filler, ".."));
  writeFileSync(filler, Buffer.alloc(bavail * bsize - 15e6));
  await shows("failing", /disk is nearly full/);
  await photograph(page, "dashboard-full-disk");

  rmSync(filler);
  const inside = `--target ${guardian.pid} --user --mount --preserve-credentials`;
  execFileSync("nsenter", `${inside} mount -o remount,size=20g ${disk}`.split(" "));
  await shows("well", /Ordering works/);
  await page.getByText(/of disk are left/).waitFor({ state: "hidden" });
});

function optionsOfGuardian2(mint: LocalFederation): string {
  const { charter } = JSON.parse(readFileSync(join(mint.folder, "mint/federation.json"), "utf8"));
  const { peer_address, client_address, url } = charter.guardians[2];
  const ports = `--listen-peers ${peer_address} --listen-clients ${client_address} --listen-http ${new URL(url).host}`;
  return `--federation mint/federation.json --keys mint/keys/guardian-2 ${ports}`;
}
