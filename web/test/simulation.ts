// Wallets around a `MemoryMint`, in simulated time and with seeded chance, so that a run repeats exactly.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { MemoryStore, Wallet, type Options, type Purse, type Store } from "../core/index.ts";
import { seeded } from "./chance.ts";
import { HASTY, MemoryMint } from "./memory-mint.ts";

export interface Call {
  url: string;
  body: unknown;
  /** Hands it to the mint or the reserve, at any time and as often as the network likes. */
  deliver(): Uint8Array;
}

/** What becomes of a call. */
export type Network = (call: Call) => Promise<Uint8Array>;
export const SOUND: Network = async ({ deliver }) => deliver();
export const SILENCE = new Promise<never>(() => {});

export class Simulation {
  readonly mint: MemoryMint;
  readonly below: (end: number) => number;
  #failure: unknown;

  constructor(
    private readonly t: TestContext,
    { seed = 1, noteFee = 0n } = {},
  ) {
    this.mint = new MemoryMint(noteFee);
    this.below = seeded(seed);
    t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
    replace(t, performance, "now", () => Date.now());
    replace(t, Math, "random", () => this.below(2 ** 32) / 2 ** 32);
    replace(t, crypto, "getRandomValues", (array: Uint8Array) => {
      array.forEach((_, i) => (array[i] = this.below(2 ** 32)));
      return array;
    });
  }

  /** A wallet with new words, and notes for a deposit. */
  async member(deposit = 0n): Promise<Device> {
    const device = await this.device();
    if (deposit > 0n) {
      await this.run(device.wallet.faucet(deposit));
      await this.run(device.wallet.deposit(deposit));
    }
    return device;
  }

  /** With `words`, its next `resume` restores them. */
  async device(words?: string): Promise<Device> {
    const device = new Device(this);
    await this.run(Wallet.join(device.disk, this.mint.invite, { ...device.options(), words }));
    return device.start();
  }

  async copyOf(original: Device): Promise<Device> {
    const [device, purse] = [new Device(this), await original.purse()];
    await device.disk.write(() => purse);
    return device.start();
  }

  /** Lets time pass until the work has ended. */
  async run<T>(work: Promise<T>): Promise<T> {
    let hasEnded = false;
    work.finally(() => (hasEnded = true)).catch(() => {});
    for (const start = Date.now(); await this.pass(0), !hasEnded; await this.pass(TICK_MS))
      assert(Date.now() - start < 3_600_000, "it never ends");
    return work;
  }

  async pass(ms: number): Promise<void> {
    for (await turn(); ms > 0; ms -= TICK_MS) (this.t.mock.timers.tick(TICK_MS), await turn());
    if (this.#failure) throw this.#failure;
  }

  fail(error: unknown): void {
    this.#failure ??= error;
  }

  /** For a check made inside a call or a write, whose errors the wallet would take for a mishap. */
  checking<T>(work: () => T): T {
    try {
      return work();
    } catch (error) {
      this.fail(error);
      throw error;
    }
  }
}

export class Device {
  readonly disk = new MemoryStore();
  wallet!: Wallet;
  network = SOUND;
  /** It stands between the wallet and the disk. */
  write: Store["write"] = (change) => this.disk.write(change);
  #life = 0;

  constructor(private readonly simulation: Simulation) {}

  /** Opens the wallet anew. What ran before never reads, writes or calls again. */
  async start(): Promise<this> {
    this.lose();
    this.wallet = await this.newTab();
    return this;
  }

  lose(): void {
    this.#life++;
  }

  async newTab(): Promise<Wallet> {
    const [read, write] = [() => this.disk.read(), (change: never) => this.write(change)];
    const store = { read: this.#mortal(read), write: this.#mortal(write) };
    return (await Wallet.open(store, this.options()))!;
  }

  options(): Options {
    const { simulation } = this;
    const fetch = async (address: string, { body, signal }: RequestInit) => {
      const url = address.replace("https://", "");
      const deliver = () => simulation.checking(() => simulation.mint.answer(url, body));
      const aborted = new Promise<never>((_, reject) => signal!.addEventListener("abort", reject));
      const chunks = [await Promise.race([this.network({ url, body, deliver }), aborted])];
      const ok = !rejections.has(chunks[0]!);
      const read = async () => ({ value: chunks.pop() });
      return { ok, body: { getReader: () => ({ read }) } };
    };
    return { fetch: this.#mortal(fetch) as never, crew: HASTY, isOffline: () => false };
  }

  async purse(): Promise<Purse> {
    return (await this.disk.read())!;
  }

  async spendable(): Promise<bigint> {
    return (await this.wallet.overview()).balance.spendable;
  }

  #mortal<Values extends unknown[], T>(work: (...values: Values) => Promise<T>) {
    const life = this.#life;
    return (...values: Values): Promise<T> => (life === this.#life ? work(...values) : SILENCE);
  }
}

/** A network that never delivers the calls whose URL matches. */
const rejections = new WeakSet<Uint8Array>();

/** What a network answers to have a gateway reject the call. */
export function rejection(code: number, retryAfterMs?: number): Uint8Array {
  const answer = new TextEncoder().encode(JSON.stringify({ code, retry_after_ms: retryAfterMs }));
  rejections.add(answer);
  return answer;
}

export function without(pattern: RegExp): Network {
  return (call) => (pattern.test(call.url) ? SILENCE : SOUND(call));
}

/** A network that delivers requests, and loses their answers. */
export const UNANSWERED: Network = async ({ url, deliver }) => {
  const answer = deliver();
  return url.endsWith("/submit") ? SILENCE : answer;
};

const TICK_MS = 100;

/** Unlike `t.mock.method`, it keeps no record of each call. */
function replace(t: TestContext, object: object, name: string, value: unknown): void {
  const was = Reflect.get(object, name);
  Object.assign(object, { [name]: value });
  t.after(() => Object.assign(object, { [name]: was }));
}
