// Random days of payers, a stall and a shop, all of which are copied, restored, killed and cut off, while keys rotate.
// The ledger must show no request paid twice, and in the end the words must find all the money.
//
// A seed always gives the same day. `MARKETS=1-500 npm test` lives more of them.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { canTakeBack, Code, Problem, RequestText, worth, type Operation } from "../core/index.ts";
import { json } from "./memory-mint.ts";
import { SILENCE, Simulation, SOUND, type Device, type Network } from "./simulation.ts";

const [FIRST, LAST] = (process.env["MARKETS"] ?? "1-6").split("-").map(Number);
const STEPS = 60;

for (let seed = FIRST!; seed <= LAST!; seed++)
  test(`no request is paid twice, and all money is found, on day ${seed}`, (t) =>
    new Market(t, seed).live());

type Role = "payer" | "stall" | "shop";

class Market {
  readonly #world: Simulation;
  /** All that there have ever been. Only the last two of a role are in use. */
  readonly #devices: Record<Role, Device[]> = { payer: [], stall: [], shop: [] };
  readonly #requests: string[] = [];
  /** The signatures with which a shop has said `paid`, by request. */
  readonly #acknowledged = new Map<string, string>();
  #isCalm = false;

  constructor(t: TestContext, seed: number) {
    this.#world = new Simulation(t, { seed, noteFee: BigInt(seed % 2) });
  }

  async live(): Promise<void> {
    const world = this.#world;
    for (const role of ["payer", "stall", "shop"] as const)
      this.#adopt(role, await world.member(2000n));
    for (let step = 0; step < STEPS; step++) {
      await this.#step();
      await world.pass([100, 100, 500, 6000, 35_000][world.below(5)]!);
    }
    this.#isCalm = true;
    await world.pass(100_000);
    await this.#audit();
  }

  async #step(): Promise<void> {
    const world = this.#world;
    const [payer, stall, shop] = [this.#one("payer"), this.#one("stall"), this.#one("shop")];
    const role = this.#pick(["payer", "payer", "stall", "shop"] as const)!;
    const payment = this.#pick((await payer.purse()).operations.filter(({ token }) => token));
    const ask = ({ wallet }: Device, deliverTo?: string) =>
      this.#requests.push(wallet.request({ amount: BigInt(5 + world.below(30)), deliverTo }));
    const pay = () => {
      const request = this.#pick(this.#requests.slice(-3));
      if (request) this.#begin(payer.wallet.pay(request));
    };
    const hand = () => payment && this.#begin(this.#handOver(payment, stall));
    const steps: (() => unknown)[] = [
      () => ask(stall),
      () => ask(shop, "https://shop/pay"),
      ...[pay, pay, pay, pay, hand, hand, hand],
      () => payment && canTakeBack(payment) && this.#begin(payer.wallet.takeBack(payment)),
      () => this.#begin(this.#one(role).wallet.resume()),
      () => this.#begin(this.#one(role).wallet.resume()),
      () => this.#one(role).start(),
      async () => this.#adopt(role, await world.copyOf(this.#one(role))),
      async () => {
        const heir = await world.device(await this.#one(role).wallet.words());
        this.#begin(this.#adopt(role, heir).wallet.resume());
      },
      () => world.below(3) === 0 && world.mint.rotate(BigInt(world.below(2))),
    ];
    await this.#pick(steps)!();
  }

  async #handOver({ token, request }: Operation, stall: Device): Promise<unknown> {
    if (request?.terms.deliverTo)
      return this.#deliver({ request: RequestText.format(request), token });
    return stall.wallet.receive(token!).catch((error) => {
      if (error.code !== Code.lockedToEarlierAddress) throw error;
      return stall.wallet.recover(token!);
    });
  }

  async #deliver(body: { request: string; token: unknown }): Promise<unknown> {
    const { answer } = await this.#one("shop").wallet.takeDelivery(body);
    if (answer.status !== "paid") return answer;
    const first = this.#acknowledged.get(body.request) ?? answer.signature;
    this.#acknowledged.set(body.request, first);
    this.#world.checking(() =>
      assert.equal(answer.signature, first, "two payments are called paid"),
    );
    return answer;
  }

  #adopt(role: Role, device: Device): Device {
    const world = this.#world;
    let silentUntil = 0;
    const sound: Network = async (call) =>
      call.url.startsWith("shop")
        ? json(await this.#deliver(JSON.parse(call.body as string)))
        : SOUND(call);
    device.network = async (call) => {
      if (this.#isCalm) return sound(call);
      if (world.below(role === "payer" ? 12 : 40) === 0)
        silentUntil = Date.now() + world.below(40_000);
      if (world.below(3) === 0) await new Promise((end) => setTimeout(end, world.below(1500)));
      if (Date.now() >= silentUntil) return sound(call);
      if (world.below(3) === 0) this.#begin(sound(call));
      return SILENCE;
    };
    this.#devices[role].push(device);
    this.#devices[role].at(-3)?.lose();
    return device;
  }

  async #audit(): Promise<void> {
    const [world, { mint }] = [this.#world, this.#world];
    const payments = new Map<string, Set<string>>();
    for (const payer of this.#devices.payer)
      for (const { request, kind, receipts } of (await payer.purse()).operations)
        if (request && kind === "lock")
          for (const { fact } of receipts) note(payments, request.terms.payee.key, fact.id);
    for (const payee of [...this.#devices.stall, ...this.#devices.shop])
      for (const { asked, kind, receipts, status } of (await payee.purse()).operations)
        if (asked && kind === "receive" && status === "done")
          note(payments, asked.payee.key, receipts[0]!.fact.id);
    for (const ids of payments.values()) assert.equal(ids.size, 1, "a request is paid twice");

    for (const device of Object.values(this.#devices).flat()) device.lose();
    const heirs = [];
    for (const [first] of Object.values(this.#devices)) {
      const heir = await world.device((await first!.purse()).words);
      await world.run(heir.wallet.resume());
      heirs.push(heir);
    }
    // A cheque that was not swept is found by the payer's words. The stall's own find what is locked to it.
    for (const { token } of (await heirs[0]!.purse()).operations)
      if (token)
        await world
          .run(heirs[2]!.wallet.recover(token))
          .catch((error) => assert.equal(error.code, Code.lockedToOther));
    const unspent = [...mint.issued].filter(([serial]) => !mint.spent.has(serial));
    const found = await Promise.all(heirs.map((it) => it.spendable()));
    assert.equal(
      found.reduce((sum, it) => sum + it),
      worth(unspent.map(([, it]) => it)),
    );
  }

  #begin(work: Promise<unknown>): void {
    work.catch((error) => error instanceof Problem || this.#world.fail(error));
  }

  #one(role: Role): Device {
    return this.#pick(this.#devices[role].slice(-2))!;
  }

  #pick<T>(items: readonly T[]): T | undefined {
    return items[this.#world.below(items.length || 1)];
  }
}

function note(payments: Map<string, Set<string>>, key: string, id: string): void {
  payments.set(key, (payments.get(key) ?? new Set<string>()).add(id));
}
