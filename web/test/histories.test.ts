// Random lives of one member's words: several devices and tabs, copies, restores, kills, full disks, and
// calls that are dropped or late. After every write, all that a device shows is held against the ledger.
//
// A seed always gives the same life. `HISTORIES=1-500 npm test` lives more of them.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { canTakeBack, Problem, type Operation } from "../core/index.ts";
import { decode } from "../core/protocol/borsh.ts";
import { Request } from "../core/protocol/request.ts";
import { worth } from "../core/protocol/notes.ts";
import { AccountText, PayeeText, TokenText } from "../core/protocol/text.ts";
import { isPayment } from "../core/wallet/operation.ts";
import { Secrets } from "../core/wallet/seed.ts";
import { Auditor } from "./auditor.ts";
import { SILENCE, Simulation, SOUND, type Call, type Device } from "./simulation.ts";

const [FIRST, LAST] = (process.env["HISTORIES"] ?? "1-8").split("-").map(Number);
const STEPS = 70;
const FULL = new Error("the disk is full");

for (let seed = FIRST!; seed <= LAST!; seed++)
  test(`every status and balance is true in history ${seed}`, (t) => new History(t, seed).live());

for (let seed = FIRST!; seed <= (FIRST! + LAST!) / 2; seed++)
  test(`also at a mint that closes its keyset, in history ${seed}`, (t) =>
    new History(t, seed).live(seed % 4 < 2 ? "closes" : "overdrawn"));

for (let seed = FIRST!; seed <= (FIRST! + LAST!) / 2; seed++)
  test(`also at a mint that rotates its keys, in history ${seed}`, (t) =>
    new History(t, seed).live(seed % 4 < 2 ? "rotates" : "changesFee"));

class History {
  readonly #world: Simulation;
  readonly #auditor: Auditor;
  readonly #devices: Device[] = [];
  /** Calls that the network has kept, to deliver when nobody waits for them. */
  readonly #kept: Call[] = [];
  /** Tokens that the stranger has paid with. It may show them again, to any device. */
  readonly #incoming: string[] = [];
  #stranger!: Device;
  #secrets!: Secrets;
  readonly #strangersTags = new Set<string>();
  #backup: Device | undefined;
  #isCalm = false;
  #accounts = 0;
  #rotate: (() => unknown) | undefined;

  constructor(t: TestContext, seed: number) {
    this.#world = new Simulation(t, { seed, noteFee: seed % 2 === 0 ? 0n : 1n });
    this.#auditor = new Auditor(this.#world.mint);
  }

  async live(fate?: "closes" | "overdrawn" | "rotates" | "changesFee"): Promise<void> {
    const world = this.#world;
    const stranger = (this.#stranger = await world.member());
    stranger.network = (call) => {
      if (call.url.endsWith("/submit"))
        this.#strangersTags.add(decode(Request, call.body as Uint8Array).terms.tag);
      return SOUND(call);
    };
    await world.run(stranger.wallet.faucet(2000n));
    await world.run(stranger.wallet.deposit(2000n));
    const first = await world.member(60n);
    await world.run(first.wallet.faucet(100n));
    const words = await first.wallet.words();
    this.#secrets = new Secrets(words, world.mint.federation.id);
    await this.#adopt(first);
    for (let step = 0; step < STEPS; step++) {
      if (fate === "rotates" || fate === "changesFee") {
        this.#rotate = () =>
          world.mint.rotate(fate === "rotates" ? undefined : BigInt(world.below(2)));
        if (step % 10 === 5) this.#rotate();
      } else if (fate && step === STEPS / 2) {
        world.mint.isClosed = true;
        if (fate === "overdrawn") world.mint.left = BigInt(world.below(60));
      }
      await this.#step(this.#pick(this.#devices)!);
      await world.pass([0, 100, 100, 500, 3000, 35_000][world.below(6)]!);
      for (const device of this.#devices) this.#auditor.audit(device, await device.purse());
      if (world.below(15) === 0) await this.#calmDown();
    }
    await this.#calmDown();
    await this.#loseAll(words);
  }

  async #step(device: Device): Promise<void> {
    const [world, stranger] = [this.#world, this.#stranger.wallet];
    const wallet = world.below(4) === 0 ? await device.newTab() : device.wallet;
    const { operations, notes, salt, words } = await device.purse();
    const address = PayeeText.format(this.#secrets.address(salt));
    const amount = world.below(8) === 0 ? worth(notes) : BigInt(2 + world.below(20));
    const unclaimed = this.#pick(operations.filter(({ status }) => status === "unclaimed"));
    const begin = (work: Promise<unknown>) => void work.catch((error) => this.#excuse(error));
    const pay = (work: (signal: AbortSignal) => Promise<Operation>) => this.#pay(device, work);

    const lock = async () => {
      const payee = (await stranger.overview()).address;
      pay((signal) => wallet.lock(amount, payee, signal));
    };
    const redeem = async () => {
      const account = AccountText.format(String(++this.#accounts).padStart(64, "0"));
      pay((signal) => wallet.redeem(amount, account, signal));
    };

    const steps = [
      () => pay((signal) => wallet.deposit(amount + 1n, signal)),
      () => pay((signal) => wallet.send(amount, signal)),
      () => pay((signal) => wallet.send(amount, signal)),
      lock,
      redeem,
      () => this.#copyDuring(device, world.below(2) ? lock : redeem),
      async () => {
        const price = BigInt(2 + world.below(20));
        const paying = world.below(3) ? stranger.send(price) : stranger.lock(price, address);
        const { token } = await world.run(paying).catch((error) => {
          assert(world.mint.isClosed, error);
          return { token: undefined };
        });
        if (world.mint.isClosed && !token) return;
        this.#incoming.push(token!);
        begin(world.below(3) ? wallet.receive(token!) : wallet.accept(token!));
        if (world.below(3) === 0) begin(this.#pick(this.#devices)!.wallet.receive(token!));
      },
      () => this.#incoming.length > 0 && begin(wallet.receive(this.#pick(this.#incoming)!)),
      () => unclaimed && world.run(stranger.receive(this.#cut(unclaimed.token!))).catch(() => {}),
      () => unclaimed && begin(wallet.checkClaimed(unclaimed)),
      () => unclaimed && canTakeBack(unclaimed) && begin(wallet.takeBack(unclaimed)),
      () => unclaimed && begin(this.#pick(this.#devices)!.wallet.receive(unclaimed.token!)),
      () => begin(wallet.resume()),
      () => begin(wallet.resume()),
      () => this.#pick(this.#kept)?.deliver(),
      () => (world.below(2) ? begin(wallet.restore()) : begin(wallet.checkOvertaken())),
      async () => this.#adopt(await world.device(words)),
      () => this.#backUp(device),
    ];
    await this.#pick(steps)!();
  }

  /** Takes a copy, or puts the last one back. That is restored before it is used, as it must be. */
  async #backUp(device: Device): Promise<void> {
    const copy = this.#backup;
    this.#backup = copy ? undefined : await this.#world.copyOf(device);
    if (!copy) return this.#auditor.noteCopy(device, this.#backup!, await this.#backup!.purse());
    copy.network = (call) => (call.url.endsWith("/check") ? SOUND(call) : SILENCE);
    copy.wallet.restore().catch(() => {});
    await this.#world.pass(100);
    await this.#adopt(await copy.start());
  }

  /** A copy from amid a payment makes it too. Another may have taken its tag. Both are then lost. */
  async #copyDuring(device: Device, pay: () => Promise<void>): Promise<void> {
    const world = this.#world;
    if (world.below(3)) {
      const { wallet } = await world.copyOf(device);
      await world.run(wallet.faucet(8n).then(() => wallet.deposit(8n)));
    }
    const usual = device.network;
    device.network = (call) => (call.url.endsWith("/submit") ? SILENCE : usual(call));
    await pay();
    await world.pass(world.below(3000));
    const twin = await world.copyOf(device);
    this.#rotate?.();
    device.network = usual;
    const pending = (await twin.purse()).operations.filter((it) => it.status === "pending");
    const ended = Promise.all(pending.filter(isPayment).map((it) => twin.wallet.finish(it)));
    this.#auditor.auditTwin(device, await world.run(ended));
  }

  /** Begins a payment that the member may walk away from, and checks what the call says of it. */
  #pay(device: Device, work: (signal: AbortSignal) => Promise<Operation>): void {
    const world = this.#world;
    const leaving = new AbortController();
    if (world.below(5) === 0) setTimeout(() => leaving.abort(), world.below(1000));
    const call = this.#auditor.notePayment(device);
    work(leaving.signal).catch((error) => {
      call.threw();
      if (error !== leaving.signal.reason) this.#excuse(error);
    });
  }

  #excuse(error: unknown): void {
    if (error !== FULL && !(error instanceof Problem)) this.#world.fail(error);
  }

  /** Gives a device its mishaps. Of three, one is lost, with whatever it was doing. */
  async #adopt(device: Device): Promise<void> {
    const world = this.#world;
    const chance = (times: number) => !this.#isCalm && world.below(times) === 0;
    const delay = (ms: number) => new Promise((resolve) => setTimeout(resolve, world.below(ms)));
    let silentUntil = 0;
    device.network = async (call) => {
      if (chance(25)) silentUntil = Date.now() + world.below(60_000);
      if (chance(3)) await delay(2000);
      if (!this.#isCalm && Date.now() < silentUntil) {
        if (world.below(2)) call.deliver();
        else if (call.body) this.#kept.push(call);
        return SILENCE;
      }
      const answer = call.deliver();
      if (chance(3)) await delay(2000);
      return answer;
    };
    const kill = () => (void device.start(), SILENCE);
    device.write = async (change) => {
      if (chance(40)) throw FULL;
      if (chance(60)) return kill();
      await device.disk.write((purse) => {
        const changed = change(purse);
        world.checking(() => this.#auditor.audit(device, changed));
        return changed;
      });
      if (chance(60)) return kill();
    };
    this.#auditor.audit(device, await device.purse(), true);
    if (this.#devices.push(device) > 2) this.#devices.splice(world.below(2), 1)[0]!.lose();
  }

  /** With no mishap, everything ends. No balance then holds a spent note, and every history adds up. */
  async #calmDown(): Promise<void> {
    const world = this.#world;
    this.#isCalm = true;
    await world.pass(100_000);
    for (const { wallet } of this.#devices) await world.run(wallet.resume());
    for (const device of this.#devices) {
      await world.run(device.wallet.checkOvertaken());
      this.#auditor.auditAtRest(await device.purse());
    }
    this.#isCalm = false;
  }

  /** The words bring back every note that was issued to them, and every deposit. */
  async #loseAll(words: string): Promise<void> {
    const [world, { mint }] = [this.#world, this.#world];
    for (const device of this.#devices) device.lose();
    const heir = await world.device(words);
    await world.run(heir.wallet.resume());
    const purse = await heir.purse();
    const unspent = [...mint.issued].filter(([it]) => !mint.spent.has(it));
    const own = unspent.filter(
      ([, { tag, isLocked }]) => !isLocked && !this.#strangersTags.has(tag),
    );
    assert.equal(worth(purse.notes), worth(own.map(([, note]) => note)));
    for (const [id, { claim }] of mint.transfers) assert(!claim || mint.spent.has(id));
    this.#auditor.auditAtRest(purse);
  }

  /** A payee may take all notes of a token but one. */
  #cut(token: string): string {
    if (!TokenText.matches(token) || this.#world.below(2)) return token;
    const { federation, notes } = TokenText.parse(token);
    return TokenText.format({ federation, notes: notes.length > 1 ? notes.slice(1) : notes });
  }

  #pick<T>(items: T[]): T | undefined {
    return items[this.#world.below(items.length || 1)];
  }
}
