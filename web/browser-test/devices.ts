// Either wallet behind one interface, with the interrupts, kills and lost answers that befall it.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { cpSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { buffer, text } from "node:stream/consumers";
import { Problem, Wallet, type RecordStore, type Started } from "../core/index.ts";
import { NodeStore } from "../core/node.ts";
import { TIMEOUT_MS, PROGRAM, until, type LocalFederation } from "./federation.ts";

export type Call =
  | { verb: "deposit" | "send"; amount: bigint }
  | { verb: "redeem"; amount: bigint; to: string }
  | { verb: "pay"; request: string; isOffline: boolean }
  | { verb: "receive"; token: string }
  | { verb: "take-back"; number: number };

/** A call is `open` if it was killed, or has said that it must not be repeated. */
export interface Said {
  word: "done" | "failed" | "open";
  token?: string;
}

/** A line of a history, under the names of the command line. */
export interface Line {
  number: number;
  kind: string;
  status: string;
  amount: bigint;
}

export interface Device {
  /** Makes the wallet from these words, or restores the one that it has. */
  restore(words?: string): Promise<void>;
  /** With `luck`, which is from 0 to 99, something goes wrong on the way. */
  call(call: Call, luck?: number): Promise<Said>;
  copy(): Device;
  /** Finishes all that is pending, and returns the history. */
  settle(): Promise<Line[]>;
}

export class WebDevice implements Device {
  readonly #folder: string;

  constructor(private readonly mint: LocalFederation) {
    this.#folder = join(mint.folder, randomUUID());
  }

  async restore(words?: string): Promise<void> {
    const options = { patienceMs: TIMEOUT_MS, words };
    const wallet = await Wallet.join(new NodeStore(this.#folder), this.mint.invite, options);
    await wallet.restore();
  }

  async call(call: Call, luck?: number): Promise<Said> {
    const [store, leaving] = [new NodeStore(this.#folder), new AbortController()];
    const mishap = luck === undefined ? undefined : ["kill", "interrupt", "loss"][luck % 3];
    let [stepsLeft, die] = [Math.floor((luck ?? 0) / 7), () => {}];
    const death = new Promise<Said>((resolve) => (die = () => resolve({ word: "open" })));
    const step = async () => {
      if (stepsLeft-- > 0) return;
      if (mishap === "interrupt") leaving.abort();
      if (mishap === "kill") await new Promise(die);
    };
    const mortal: RecordStore = {
      look: (work) => store.look(work),
      transact: (work) => step().then(() => store.transact(work)),
    };
    const lossy: typeof fetch = async (url, options) => {
      const answer = await step().then(() => fetch(url, options));
      if (mishap === "loss" && stepsLeft < 0) throw new TypeError("the answer is lost");
      return answer;
    };
    const patienceMs = mishap === "loss" ? LOSS_PATIENCE_MS : TIMEOUT_MS;
    const wallet = (await Wallet.open(mortal, { patienceMs, fetch: lossy }))!;
    const said = begin(wallet, call, leaving.signal).then(
      ({ progress, token }): Said => ({
        word: progress === "done" || progress === "failed" ? progress : "open",
        token,
      }),
      (error: unknown): Said => {
        if (error === leaving.signal.reason) return { word: "failed" };
        if (!(error instanceof Problem)) throw error;
        return { word: error.mayRepeat ? "failed" : "open" };
      },
    );
    return Promise.race([said, death]);
  }

  copy(): Device {
    const copy = new WebDevice(this.mint);
    cpSync(this.#folder, copy.#folder, { recursive: true });
    return copy;
  }

  async settle(): Promise<Line[]> {
    const wallet = (await Wallet.open(new NodeStore(this.#folder), { patienceMs: TIMEOUT_MS }))!;
    const history = () => wallet.history({ count: Infinity });
    await until(async () => {
      await wallet.resume();
      return (await history()).every(({ status }) => status !== "pending");
    });
    const sent: Record<string, string> = { done: "spent", takenBack: "returned" };
    return (await history()).map(({ number, kind, status, amount }) => ({
      number,
      kind,
      status: (kind === "send" && sent[status]) || status,
      amount,
    }));
  }
}

async function begin(wallet: Wallet, call: Call, signal: AbortSignal): Promise<Started> {
  switch (call.verb) {
    case "deposit":
    case "send":
      return wallet[call.verb](call.amount, signal);
    case "redeem":
      return wallet.redeem(call.amount, call.to, signal);
    case "pay":
      return wallet.pay(call.request, signal, !call.isOffline);
    case "receive":
      return wallet.receive(call.token);
    case "take-back":
      return wallet.takeBack((await wallet.history({ before: call.number + 1 })).at(-1)!, signal);
  }
}

export class CommandLineDevice implements Device {
  readonly #folder: string;

  constructor(private readonly mint: LocalFederation) {
    this.#folder = join(mint.folder, randomUUID());
  }

  async restore(words?: string): Promise<void> {
    // It is to be run again if a killed device's last request has come between.
    await until(async () => {
      const { status, json } = await this.#run(["restore", ...(words ? [this.mint.invite] : [])], {
        input: words,
      });
      assert(status === 0 || status === 3 || json.error.code === 201, JSON.stringify(json));
      return status === 0;
    });
  }

  async call(call: Call, luck?: number): Promise<Said> {
    const signal =
      luck === undefined ? undefined : (["SIGKILL", "SIGINT", null] as const)[luck % 3];
    const gateway = signal === null ? await lossyGateway(this.mint) : undefined;
    const route = gateway ? ["--gateway", gateway.url] : [];
    const { status, json } = await this.#run([...route, ...wordsOf(call)], {
      patienceMs: gateway && LOSS_PATIENCE_MS,
      stop: signal ? { killSignal: signal, timeout: 5 + Math.floor(luck! ** 2 / 40) } : undefined,
    });
    gateway?.close();
    return { word: status === 0 ? "done" : status === 1 ? "failed" : "open", token: json.token };
  }

  copy(): Device {
    const copy = new CommandLineDevice(this.mint);
    cpSync(this.#folder, copy.#folder, { recursive: true });
    return copy;
  }

  async settle(): Promise<Line[]> {
    await until(async () => (await this.#run(["check"])).status !== 3);
    const lines: Line[] = (await this.#run(["history", "--last", "100000"])).json.operations;
    return lines.map(({ number, kind, status, amount }) => ({
      number,
      kind,
      status,
      amount: BigInt(amount),
    }));
  }

  async #run(command: string[], { input, patienceMs = TIMEOUT_MS, stop }: Running = {}) {
    const options = ["--json", "--folder", this.#folder, "--timeout", `${patienceMs / 1000}`];
    const child = spawn(PROGRAM, ["wallet", ...options, ...command], {
      stdio: ["pipe", "pipe", "ignore"],
      ...stop,
    });
    child.stdin.on("error", () => {}).end(input);
    const [printed, [status]] = await Promise.all([text(child.stdout), once(child, "close")]);
    assert([null, 0, 1, 3].includes(status), `${command[0]} has ended with ${status}`);
    return { status, json: JSON.parse(status === null ? "{}" : printed) };
  }
}

interface Running {
  input?: string;
  patienceMs?: number;
  stop?: { killSignal: NodeJS.Signals; timeout: number };
}

const LOSS_PATIENCE_MS = 1000;

function wordsOf(call: Call): string[] {
  switch (call.verb) {
    case "deposit":
    case "send":
      return [call.verb, `${call.amount}`];
    case "redeem":
      return ["redeem", `${call.amount}`, "--to", call.to];
    case "pay":
      return ["pay", call.request, ...(call.isOffline ? ["--offline"] : [])];
    case "receive":
      return ["receive", call.token];
    case "take-back":
      return ["take-back", `${call.number}`];
  }
}

/** It passes every call on to the mint's gateway, and loses the answers to requests. */
async function lossyGateway(mint: LocalFederation) {
  const server = createServer((request, response) => {
    const pass = async () => {
      const body = request.method === "POST" ? new Uint8Array(await buffer(request)) : undefined;
      const answer = await fetch(mint.node("gateway-0").url + request.url, {
        method: request.method,
        body,
      });
      if (request.url!.endsWith("/submit")) response.destroy();
      else response.writeHead(answer.status).end(new Uint8Array(await answer.arrayBuffer()));
    };
    pass().catch(() => response.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const { port } = server.address() as AddressInfo;
  return { url: `http://127.0.0.1:${port}`, close: () => server.close().closeAllConnections() };
}
