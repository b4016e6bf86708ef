// Machines as the package leaves them, each in a folder, and a certificate authority for them.

import { exec, execFile, spawn, type ChildProcess } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { appendFileSync, mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { createServer, type IncomingMessage } from "node:http";
import { get } from "node:https";
import { connect, type AddressInfo } from "node:net";
import { delimiter, join } from "node:path";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { promisify } from "node:util";
import { PROGRAM, until, type LocalFederation } from "./federation.ts";

export class Machine {
  /** The servers that `systemctl` has started, in order. */
  readonly started: string[] = [];
  readonly #running = new Map<string, ChildProcess>();
  readonly #root: string;
  readonly #systemd: Promise<number>;

  /** `ports` has, for each server, one that it listens on once it has started. */
  constructor(
    suite: TestContext,
    private readonly town: LocalFederation,
    name: string,
    private readonly ports: Record<string, number>,
  ) {
    this.#root = join(town.folder, name);
    for (const folder of ["/bin", "/etc/harbormint/tls", "/var/lib/harbormint"])
      mkdirSync(this.path(folder), { recursive: true });
    symlinkSync(PROGRAM, this.path("/bin/harbormint"));
    const call = `fetch(process.env.SYSTEMD + process.argv.slice(1).join("/")).then((it) => process.exit(+!it.ok))`;
    const script = `#!/bin/sh\nexec "${process.execPath}" -e '${call}' -- "$@"\n`;
    writeFileSync(this.path("/bin/systemctl"), script, { mode: 0o755 });

    const systemd = createServer((request, response) => {
      const [action, unit] = request.url!.split("/").slice(-2);
      const done = action === "restart" ? this.#restart(unit!) : Promise.resolve();
      done.catch(() => (response.statusCode = 500)).finally(() => response.end());
    }).listen(0, "127.0.0.1");
    suite.after(() => void systemd.close());
    this.#systemd = once(systemd, "listening").then(() => (systemd.address() as AddressInfo).port);
  }

  path(path: string): string {
    return join(this.#root, path);
  }

  /** Installs the package's file for a server, with these options changed. */
  configure(server: string, options: Record<string, string>): void {
    const kept = readFileSync(`../deploy/config/${server}.toml`, "utf8")
      .replaceAll('"/', `"${this.#root}/`)
      .split("\n")
      .filter((line) => !(line.split(" ")[0]! in options));
    const ours = Object.entries(options).map(([key, value]) => `${key} = "${value}"`);
    writeFileSync(this.path(`/etc/harbormint/${server}.toml`), [...kept, ...ours].join("\n"));
  }

  /** Runs commands in root's shell, with this typed, and returns what they printed. */
  async run(commands: string, typed = ""): Promise<string> {
    const env = {
      ...process.env,
      PATH: this.path("/bin") + delimiter + process.env["PATH"],
      SYSTEMD: `http://127.0.0.1:${await this.#systemd}/`,
      HARBORMINT_CONFIG_FOLDER: this.path("/etc/harbormint"),
    };
    const running = promisify(exec)(`set -e\n${commands}`, { cwd: this.#root, env });
    running.child.stdin!.on("error", () => {}).end(typed);
    return (await running).stdout.trim();
  }

  async #restart(unit: string): Promise<void> {
    const old = this.#running.get(unit);
    if (old?.kill()) await once(old, "exit");
    const file = readFileSync(`../deploy/systemd/${unit}.service`, "utf8");
    const setting = (name: string) => new RegExp(`^${name}=(.*)`, "m").exec(file)![1]!;
    mkdirSync(this.path(`/var/lib/${setting("StateDirectory")}`), { recursive: true });
    const [, server, ...options] = setting("ExecStart").split(" ");
    const moved = options.map((it) => (it.startsWith("/") ? this.path(it) : it));
    const child = this.town.spawn(server!, ...moved);
    this.#running.set(unit, child);
    this.started.push(server!);
    await until(() => {
      if (child.exitCode !== null) throw new Error(`${unit} has ended`);
      return listens(this.ports[server!]!);
    });
  }
}

/** The first of 31 ports that no other test takes. As in `harbormint dev`, a block's first port is its lock. */
export async function freePorts(suite: TestContext): Promise<number> {
  for (;;) {
    const first = 128 * randomInt(80, 187);
    const lock = createServer().listen(first, "127.0.0.1");
    if (!(await once(lock, "listening").catch(() => false))) continue;
    suite.after(() => void lock.close());
    return first + 1;
  }
}

/**
 * Starts Pebble on four ports from `first`, and returns its directory. It finds every name at 127.0.0.1, and calls
 * `challenged` in place of port 80. Programs that are started from now on trust it, and no other authority.
 */
export async function startPebble(
  suite: TestContext,
  folder: string,
  challenged: number,
  first: number,
): Promise<string> {
  const [acme, management, dns, rest] = [0, 1, 2, 3].map((i) => `127.0.0.1:${first + i}`);
  const own = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=pebble -keyout key.pem -out trusted.pem -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE`;
  await promisify(execFile)("openssl", own.split(" "), { cwd: folder });
  const pebble = {
    listenAddress: acme,
    managementListenAddress: management,
    certificate: "trusted.pem",
    privateKey: "key.pem",
    httpPort: challenged,
  };
  writeFileSync(join(folder, "pebble.json"), JSON.stringify({ pebble }));
  const env = { ...process.env, PEBBLE_VA_NOSLEEP: "1", PEBBLE_WFE_NONCEREJECT: "0" };
  for (const line of [
    `pebble-challtestsrv -dns01 ${dns} -management ${rest} -http01= -https01= -tlsalpn01= -defaultIPv6=`,
    `pebble -config pebble.json -dnsserver ${dns}`,
  ]) {
    const [program, ...options] = line.split(" ");
    const child = spawn(program!, options, { cwd: folder, env, stdio: "ignore" });
    suite.after(() => void child.kill());
    await once(child, "spawn");
  }
  for (const i of [0, 1, 2]) await until(() => listens(first + i));

  const trusted = join(folder, "trusted.pem");
  const asked = get(`https://${management}/roots/0`, { ca: readFileSync(trusted) });
  const [root] = (await once(asked, "response")) as [IncomingMessage];
  appendFileSync(trusted, await text(root));
  process.env["SSL_CERT_FILE"] = trusted;
  return `https://${acme}/dir`;
}

async function listens(port: number): Promise<boolean> {
  const socket = connect(port, "127.0.0.1");
  return once(socket, "connect")
    .then(
      () => true,
      () => false,
    )
    .finally(() => socket.destroy());
}
