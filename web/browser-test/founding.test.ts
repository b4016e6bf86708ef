// docs/installing.md and the founding in docs/operating.md, with the package's configuration files. Four guardians
// share one machine, so paths and ports are moved, and the test stands in for systemd and certbot.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { X509Certificate, createHash, randomInt } from "node:crypto";
import { once } from "node:events";
import { cpSync, mkdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { connect } from "node:tls";
import { promisify } from "node:util";
import { LocalFederation, PROGRAM, until } from "./federation.ts";
import { Phone, launch } from "./phone.ts";

const execute = promisify(execFile);
/** An address of this machine at which the guide's ports are free. */
const HOST = `127.${randomInt(1, 255)}.${randomInt(256)}.${randomInt(1, 255)}`;
const [RESERVE, GATEWAY, WALLET] = [7410, 8443, 7443];
const url = (port: number) => `https://${HOST}:${port}`;

test("the guide leads from the ceremony to a phone that pays, through a renewal", async (suite) => {
  const machine = new LocalFederation();
  suite.after(() => machine.stop());
  const etc = join(machine.folder, "etc/harbormint");
  const certificate = join(etc, "tls/fullchain.pem");
  mkdirSync(join(etc, "tls"), { recursive: true });

  const openssl = (line: string) => execute("openssl", line.split(" "), { cwd: join(etc, "tls") });
  const key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout";
  await openssl(`req -x509 -subj /CN=authority ${key} ca.key -out ca.pem`);
  await openssl(`req -subj /CN=mint -addext subjectAltName=IP:${HOST} ${key} privkey.pem -out csr`);
  const certify = async (days: number) => {
    const signed = "-in csr -copy_extensions copy -CA ca.pem -CAkey ca.key -out fullchain.pem";
    await openssl(`x509 -req ${signed} -days ${days}`);
    return new X509Certificate(readFileSync(certificate));
  };
  const { publicKey } = await certify(30);
  process.env["SSL_CERT_FILE"] = join(etc, "tls/ca.pem");

  const run = async (cwd: string, line: string, ...more: string[]) =>
    (await execute(PROGRAM, [...line.split(" "), ...more], { cwd })).stdout.trim();
  const start = (server: string, root = machine.folder, edit = (text: string) => text) => {
    const text = edit(readFileSync(`../deploy/config/${server}.toml`, "utf8"))
      .replaceAll('"/', `"${root}/`)
      .replaceAll(/\[::]|127\.0\.0\.1/g, HOST)
      .replace(":443", `:${WALLET}`);
    mkdirSync(join(root, `var/lib/harbormint-${server}`), { recursive: true });
    writeFileSync(join(root, `${server}.toml`), text);
    return machine.spawn(server, "--config", join(root, `${server}.toml`));
  };

  const reserve = start("reserve");
  await until(async () => (await served(RESERVE)) !== undefined);
  const identity = await run(machine.folder, "reserve --config reserve.toml --print-identity");

  const operators = ["St. Mary’s Credit Union", "Quay", "Pier", "Dock"].map((name, number) => {
    const root = join(machine.folder, String(number));
    return { name, root, home: join(root, "var/lib/harbormint"), port: 7500 + 3 * number };
  });
  const codes: string[] = [];
  for (const { name, home, port } of operators) {
    mkdirSync(home, { recursive: true });
    codes.push(await run(home, `setup code --address ${HOST}:${port} --name`, name));
  }
  const terms = `--mint Cash --note-fee 0 --reserve ${identity},${url(RESERVE)}`;
  const open = async ({ root, home, port }: (typeof operators)[number]) => {
    await run(home, `setup run --listen ${HOST}:${port} ${terms}`, ...codes);
    mkdirSync(join(root, "etc/harbormint"), { recursive: true });
    for (const file of ["guardian.keys", "federation.json"])
      renameSync(join(home, file), join(root, "etc/harbormint", file));
    const listen = ["peers", "clients", "http"].map(
      (it, i) => `listen_${it} = "${HOST}:${port + i}"`,
    );
    start("guardian", root, (text) => [text, "threads = 2", ...listen].join("\n"));
  };
  await Promise.all(operators.map(open));
  cpSync(join(operators[0]!.root, "etc/harbormint/federation.json"), join(etc, "federation.json"));
  reserve.kill();
  await once(reserve, "exit");
  const servers = [
    start("reserve", machine.folder, (text) => text.replace("#mints", "mints")),
    start("gateway", machine.folder, (text) => `${text}threads = 2`),
    start("web-wallet"),
  ];
  const allServe = async (serial?: string) => {
    assert(servers.every((server) => (server.exitCode ?? server.signalCode) === null));
    const serials = await Promise.all([RESERVE, GATEWAY, WALLET].map(served));
    return serials.every((it) => it && it === (serial ?? it));
  };
  await until(allServe);

  const invite = (gateway: string) =>
    run(etc, `setup invite --gateway ${gateway} --web-wallet ${url(WALLET)}`);
  await assert.rejects(invite("http://mint.local"), /blocks http:\/\/mint.local/);
  await assert.rejects(invite(url(RESERVE)), /cannot read \/federation/);
  const link = await invite(url(GATEWAY));

  const pin = createHash("sha256").update(publicKey.export({ type: "spki", format: "der" }));
  const browser = await launch(
    HOST,
    `--ignore-certificate-errors-spki-list=${pin.digest("base64")}`,
  );
  suite.after(() => browser.close());
  const [ada, bo] = await Promise.all([Phone.member(browser, link), Phone.member(browser, link)]);
  await ada.go("Deposit");
  const credit = `reserve credit ${await ada.read("Your account")} 500 --url ${url(RESERVE)}`;
  await run(machine.folder, `${credit} --data var/lib/harbormint-reserve`);
  await ada.go("Deposit");
  await ada.type("Amount", "500");
  await ada.press("Deposit");
  await ada.sees("Done");

  const { serialNumber } = await certify(60);
  servers.forEach((server) => server.kill("SIGHUP"));
  await until(() => allServe(serialNumber));
  const metrics = await (await fetch(`http://${HOST}:7431/metrics`)).text();
  const expiry = Number(/^harbormint_tls_expiry_timestamp_seconds (\d+)/m.exec(metrics)![1]);
  assert.equal(Math.round((expiry - Date.now() / 1000) / 86_400), 60);

  await bo.receive(await ada.send("120"), "Done");
  await Promise.all([ada.holds("380"), bo.holds("120")]);
  const audit = JSON.parse(await run(etc, "audit --json --timeout 180", link.split("#")[1]!));
  assert.deepEqual([audit.backed, audit.current.owed], [true, 500]);
});

/** The serial number of the certificate at this port, if a server is there. */
async function served(port: number): Promise<string | undefined> {
  const socket = connect({ host: HOST, port, rejectUnauthorized: false });
  return once(socket, "secureConnect")
    .then(
      () => socket.getPeerCertificate().serialNumber,
      () => undefined,
    )
    .finally(() => socket.destroy());
}
