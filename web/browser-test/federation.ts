// A federation of real processes, as `harbormint dev` runs it, and the command-line wallet.

import { execFile, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Wallet, type MemoryStore } from "../core/index.ts";
import { serveWallet, type Site } from "./site.ts";

/** It is there to end a hang, not to judge speed. */
export const TIMEOUT_MS = 300_000;
const LINKS_PER_ROTATION = 4;
/** The order, the resharing, the seating and the announcement. */
const LINKS_PER_ADDITION = 4;
const FOUNDERS = 4;
export const PROGRAM = process.env["HARBORMINT_PROGRAM"] ?? resolve("../target/debug/harbormint");

export class LocalFederation {
  readonly folder = mkdtempSync(join(tmpdir(), "harbormint-web-"));
  readonly #children: ChildProcess[] = [];
  /** The key files of those that have replaced founders, by the founders' numbers. */
  readonly #heirsKeys = new Map<number, string>();
  readonly #addedKeys: string[] = [];
  #newcomers = 0;
  #name = "mint";
  #printed = "";
  #site: Site | undefined;

  async start(...options: string[]): Promise<void> {
    this.#site ??= await serveWallet();
    const dev = this.spawn("dev", "--guardians", "4", "--folder", this.#name, ...options);
    dev.stdout.on("data", (text) => (this.#printed += text));
    await until(() => {
      if (dev.exitCode !== null) throw new Error(`harbormint dev has ended: ${this.#printed}`);
      return /#hminvite\w+\n/.test(this.#printed);
    });
  }

  /** Stops every process, and after `meanwhile` carries on from the mint in the folder with this name. */
  async restart(name: string, meanwhile = () => {}): Promise<void> {
    await this.#stopChildren();
    meanwhile();
    this.#name = name;
    this.#printed = "";
    await this.start();
  }

  /** The wallet in `dist/`, which may be newer than the one in the program. */
  get walletUrl(): string {
    return `${this.#site!.url}#${this.invite}`;
  }

  /** What `harbormint dev` prints, with the invite code after its `#`. */
  get link(): string {
    return /http\S+#hminvite\w+/.exec(this.#printed)![0];
  }

  get invite(): string {
    return this.link.split("#")[1]!;
  }

  node(name: string): { url: string; pid: number } {
    const [, url, pid] = new RegExp(`${name} +(\\S+) +process (\\d+)`).exec(this.#printed)!;
    return { url: url!, pid: Number(pid) };
  }

  /** The link that opens a guardian's dashboard. */
  async dashboard(name: string): Promise<string> {
    return (await promisify(execFile)(PROGRAM, ["status", "--link", this.node(name).url])).stdout;
  }

  /** Runs a command to its end, and returns what it printed. */
  async run(...command: string[]): Promise<string> {
    return (await promisify(execFile)(PROGRAM, command, { cwd: this.folder })).stdout;
  }

  /** Runs `harbormint wallet` for a member, and returns what it printed. */
  wallet(member: string, ...command: string[]): Promise<string> {
    return this.walletReading("", member, ...command);
  }

  /** The same, with this on its standard input. */
  async walletReading(input: string, member: string, ...command: string[]): Promise<string> {
    const all = ["wallet", "--folder", member, "--timeout", String(TIMEOUT_MS / 1000), ...command];
    const running = promisify(execFile)(PROGRAM, all, { cwd: this.folder });
    if (input) running.child.stdin!.end(input);
    return (await running).stdout;
  }

  /** Three of the four operators carry an amendment with these options of `propose`. */
  async amend(...options: string[]): Promise<void> {
    const as = (guardian: number, ...command: string[]) =>
      this.run("amend", "--keys", this.#keys(guardian), ...command);
    const id = /amend approve (\w+)$/m.exec(await as(0, "propose", ...options))![1]!;
    for (const guardian of [1, 2]) await as(guardian, "approve", id);
  }

  /** Replaces the keys, and waits until the gateway shows the old ones retired. */
  async rotate(...options: string[]): Promise<void> {
    const count = await this.#links();
    await this.amend("--rotate-keys", "--notice", "3s", "--overlap", "0s", ...options);
    await until(() => this.#hasLink(count + LINKS_PER_ROTATION));
  }

  /**
   * Has a newcomer take the seat of the founder with this number and name, or else a further one, as
   * the guide says. It waits for the keys of the rotation that follows. Those of a further guardian
   * stay in their notice, so that only the first keyset is reshared.
   */
  async admit(leaver?: { founder: number; name: string }): Promise<void> {
    // The block of ports has room for more guardians, with three ports each.
    const [pages, number] = [new URL(this.node("guardian-0").url), this.#newcomers++];
    const port = Number(pages.port) + 3 * (FOUNDERS + number);
    const [home, count] = [join(this.folder, `newcomer-${number}`), await this.#links()];
    mkdirSync(home);
    const who = ["--name", `Newcomer ${number}`, "--address", `${pages.hostname}:${port - 2}`];
    const files = ["--keys", join(home, "keys"), "--data", join(home, "data"), "--threads", "2"];
    const seat = leaver ? ["--replace", leaver.name] : [];
    const { stdout } = this.spawn("setup", "join", this.invite, ...seat, ...who, ...files);
    const [code] = (await once(createInterface(stdout), "line")) as [string];
    const change = leaver ? ["--replace-guardian", leaver.name, "--with"] : ["--add-guardian"];
    const order = [...change, code, "--notice", leaver ? "3s" : "1day", "--overlap", "0s"];
    const all = [...Array(FOUNDERS).keys()].map((it) => this.#keys(it)).concat(this.#addedKeys);
    const operators = all.filter((_, it) => it !== leaver?.founder);
    for (const keys of operators.slice(0, all.length - Math.floor((all.length - 1) / 3)))
      await this.run("amend", "--keys", keys, "propose", ...order);
    if (leaver) this.#heirsKeys.set(leaver.founder, join(home, "keys"));
    else this.#addedKeys.push(join(home, "keys"));
    await until(() =>
      this.#hasLink(count + (leaver ? LINKS_PER_ROTATION + 1 : LINKS_PER_ADDITION)),
    );
    const ready = `http://${pages.hostname}:${port}/ready`;
    await until(async () => (await fetch(ready).catch(() => {}))?.ok);
  }

  #keys(seat: number): string {
    return this.#heirsKeys.get(seat) ?? join(this.folder, this.#name, "keys", `guardian-${seat}`);
  }

  async #hasLink(number: number): Promise<boolean> {
    return (await fetch(`${this.node("gateway-0").url}/amendments/${number}`)).ok;
  }

  async #links(): Promise<number> {
    let count = 0;
    while (await this.#hasLink(count + 1)) count++;
    return count;
  }

  /** Makes a member's command-line wallet from 12 words. */
  async restore(member: string, words: string): Promise<void> {
    await this.walletReading(words, member, "restore", this.invite);
  }

  /** Starts a process that ends when this one does. */
  spawn(...command: string[]) {
    const program = command[0] === "cheat" ? `${PROGRAM}-lab` : PROGRAM;
    const child = spawn(program, [...command, "--tethered"], {
      cwd: this.folder,
    });
    child.stderr.on("data", (text) => process.stderr.write(text));
    this.#children.push(child);
    return child;
  }

  async stop(): Promise<void> {
    this.#site?.close();
    await this.#stopChildren();
    rmSync(this.folder, { recursive: true, force: true, maxRetries: 5 });
  }

  async #stopChildren(): Promise<void> {
    const running = this.#children.splice(0).filter((child) => child.kill());
    await Promise.all(running.map((child) => once(child, "exit")));
  }
}

export async function until(isDone: () => unknown): Promise<void> {
  for (const start = Date.now(); !(await isDone()); await sleep(50)) {
    if (Date.now() - start > TIMEOUT_MS) throw new Error(`gave up waiting for ${isDone}`);
  }
}

/** A wallet that loses its network just as it sends its first request. */
export async function cutOffAtItsRequest(store: MemoryStore): Promise<Wallet> {
  let isCutOff = false;
  const cut: typeof fetch = (url, init) => {
    isCutOff ||= (url as string).endsWith("/submit");
    return isCutOff ? Promise.reject(new Error("offline")) : fetch(url, init);
  };
  const options = { fetch: cut, isOffline: () => isCutOff, patienceMs: TIMEOUT_MS };
  return (await Wallet.open(store, options))!;
}
