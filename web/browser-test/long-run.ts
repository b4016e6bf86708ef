// Members pay each other with both wallets, through interrupts, kills, lost answers, restores and copies. At
// the end all that a call or a history has said is held against the mint and the reserve, and all money is counted.
//
// A seed fixes the choices, but not the timing, so it is run only on request.

import assert from "node:assert/strict";
import { test } from "node:test";
import { AccountText, MemoryStore, Problem, Wallet } from "../core/index.ts";
import { random32 } from "../core/protocol/borsh.ts";
import { contextOf, type Context } from "../core/wallet/context.ts";
import { openToken } from "../core/wallet/operations/tokens.ts";
import { Vault } from "../core/wallet/store/vault.ts";
import { seeded } from "../test/chance.ts";
import { CommandLineDevice, WebDevice } from "./devices.ts";
import type { Call, Device, Line, Said } from "./devices.ts";
import { LocalFederation, TIMEOUT_MS } from "./federation.ts";

const STEPS = Number(process.env["LONG_RUN_STEPS"] ?? 80);
const below = seeded(Number(process.env["LONG_RUN_SEED"] ?? 1));
const pick = <T>(items: T[]): T => items[below(items.length || 1)]!;
const [WEALTH, FIRST_DEPOSIT] = [20_000_000n, 10_000_000n];

interface Member {
  words: string;
  account: string;
  /** The last is in use. */
  devices: Device[];
  backup?: Device;
}

/** No two have the same amount, so that names it in every history. */
interface Payment {
  verb: "deposit" | "send" | "redeem" | "pay";
  amount: bigint;
  payer: Member;
  said: Said;
  /** A redemption's account, or the request that is paid. */
  to: string;
}

test("a long run of both wallets conserves money, and all that they say is true", async (t) => {
  const mint = new LocalFederation();
  t.after(() => mint.stop());
  await mint.start();
  const [store, options] = [new MemoryStore(), { patienceMs: TIMEOUT_MS }];
  const stall = await Wallet.join(store, mint.invite, options);
  const town = new Town(
    mint,
    stall,
    contextOf(store, await new Vault(store).read(), stall.mint, options),
  );
  for (const Kind of [WebDevice, CommandLineDevice, WebDevice]) await town.admit(new Kind(mint));
  for (let step = 0; step < STEPS; step++) await town.step();
  t.diagnostic(await town.audit());
});

class Town {
  readonly #members: Member[] = [];
  readonly #payments: Payment[] = [];
  /** For each token's amount, those who were told that they have got it. */
  readonly #takers = new Map<bigint, Set<Member>>();
  readonly #counts = new Map<string, number>();

  constructor(
    private readonly mint: LocalFederation,
    /** Nothing befalls it. */
    private readonly stall: Wallet,
    private readonly truth: Context,
  ) {}

  async admit(device: Device): Promise<void> {
    const wallet = await this.#open();
    await wallet.faucet(WEALTH);
    const words = await wallet.words();
    await device.restore(words);
    assert.equal((await device.call({ verb: "deposit", amount: FIRST_DEPOSIT })).word, "done");
    this.#members.push({ words, account: AccountText.parse(wallet.account), devices: [device] });
  }

  async step(): Promise<void> {
    const member = pick(this.#members);
    const [device, amount] = [member.devices.at(-1)!, BigInt(100 + this.#payments.length)];
    const call = async (it: Call) => {
      const said = await device.call(it, below(2) ? below(100) : undefined);
      this.#count(`${it.verb} said ${said.word}`);
      return said;
    };
    const pay = async (it: Call & Pick<Payment, "verb">, to = "") =>
      this.#payments.push({ verb: it.verb, amount, payer: member, to, said: await call(it) });
    const recent = (verb: string, payer?: Member): Payment | undefined =>
      pick(
        this.#payments
          .filter((it) => it.verb === verb && it.payer === (payer ?? it.payer))
          .slice(-3),
      );
    const send = () => pay({ verb: "send", amount });
    const receive = async () => {
      const sent = recent("send");
      const said = sent?.said.token && (await call({ verb: "receive", token: sent.said.token }));
      if (said && said.word === "done") this.#took(member, sent.amount);
    };
    await pick([
      send,
      send,
      receive,
      receive,
      () => pay({ verb: "deposit", amount }),
      () => {
        const to = random32();
        return pay({ verb: "redeem", amount, to: AccountText.format(to) }, to);
      },
      async () => {
        const request = this.stall.request({ amount });
        await pay({ verb: "pay", request, isOffline: !below(2) }, request);
        if (below(4)) await this.#show(this.#payments.at(-1)!.said.token);
      },
      async () => {
        const paid = recent("pay", member);
        if (!paid) return;
        await this.#show(
          (await call({ verb: "pay", request: paid.to, isOffline: !below(2) })).token,
        );
        await this.#show(paid.said.token);
      },
      async () => {
        const sent = (await device.settle()).filter((it) => it.kind === "send");
        const line: Line | undefined = pick(sent.filter(({ status }) => status === "unclaimed"));
        const said = line && (await call({ verb: "take-back", number: line.number }));
        if (said?.word === "done") this.#took(member, line.amount);
      },
      () => (below(2) ? this.#replace(member) : (member.backup = device.copy())),
    ] as (() => unknown)[])();
  }

  /** The old device is overtaken with whatever it has pending. */
  async #replace(member: Member): Promise<void> {
    const backup = below(2) ? member.backup : undefined;
    const next = backup ?? new (pick([WebDevice, CommandLineDevice]))(this.mint);
    await next.restore(backup ? undefined : member.words);
    this.#count(backup ? "copy restored" : "words restored");
    if (backup) delete member.backup;
    if (below(2)) await member.devices.at(-1)!.settle();
    member.devices.push(next);
  }

  /** Returns how often each thing has happened. */
  async audit(): Promise<string> {
    const [lines, owned] = [new Map<Member, Line[]>(), new Map<Member, bigint>()];
    for (const member of this.#members) {
      lines.set(member, []);
      for (const device of member.devices) {
        const history = await device.settle();
        const sent = history.flatMap((it) =>
          it.kind === "send" && it.status !== "returned" ? it.amount : [],
        );
        assert.equal(new Set(sent).size, sent.length, "one device has paid a request twice");
        lines.get(member)!.push(...history);
      }
      for (const { kind, status, amount } of lines.get(member)!) {
        this.#count(`${kind} ${status}`);
        if (status === (kind === "receive" ? "done" : "returned")) this.#took(member, amount);
      }
    }
    for (const payment of this.#payments) await this.#auditToken(payment, lines);
    for (const member of this.#members) {
      const heir = await this.#open(member.words);
      await heir.restore();
      for (const { token } of await heir.history({ count: Infinity })) await this.#show(token);
      owned.set(member, (await heir.overview()).balance.spendable + (await heir.reserveBalance()));
    }
    const sales = (await this.stall.history({ count: Infinity })).filter(
      (it) => it.tokenId && it.status === "done",
    );
    const add = (member: Member, amount: bigint) => owned.set(member, owned.get(member)! + amount);
    for (const payment of this.#payments) {
      const { verb, amount, payer } = payment;
      const own = lines.get(payer)!.filter((it) => it.amount === amount);
      if (verb === "send") {
        for (const taker of this.#takers.get(amount) ?? []) {
          add(payer, amount);
          add(taker, -amount);
        }
      } else if (verb === "pay") {
        const kinds = sales.filter((it) => it.amount === amount).map(({ kind }) => kind);
        // A device cannot know what another has paid offline. That is a known issue.
        const sends = own.filter((it) => it.kind === "send" && it.status !== "returned").length;
        const locks = kinds.filter((it) => it === "receiveLocked").length;
        assert(
          locks <= 1 && kinds.length - locks <= sends,
          `the request for ${amount} was paid twice`,
        );
        if (kinds.length > 1) this.#count("paid offline and again elsewhere");
        const isLocked = own.some((it) => it.kind === "lock" && it.status !== "failed");
        assert.equal(isLocked, locks === 1, `the lock of ${amount}`);
        add(payer, amount * BigInt(kinds.length));
      } else if ((await this.#auditAtReserve(payment, own)) && verb === "redeem")
        add(payer, amount);
    }
    for (const sum of owned.values()) assert.equal(sum, WEALTH);
    return [...this.#counts]
      .map(([name, count]) => `${name}: ${count}`)
      .sort()
      .join(", ");
  }

  async #auditToken({ verb, amount, payer, said }: Payment, lines: Map<Member, Line[]>) {
    if (verb !== "send") return;
    const own = lines.get(payer)!.filter((it) => it.kind === "send" && it.amount === amount);
    if (said.word !== "open") assert.equal(own.length > 0, said.word === "done", `send ${amount}`);
    assert((this.#takers.get(amount)?.size ?? 0) <= 1, `the token of ${amount} has paid two`);
    if (!said.token) return;
    const { gateways } = this.truth;
    const { notes } = await openToken(this.truth, said.token);
    const spent = await gateways.spent(notes.map(({ serial }) => serial));
    const received = [...lines.values()]
      .flat()
      .filter((it) => it.kind === "receive" && it.amount === amount);
    if ([...own, ...received].some(({ status }) => status !== "unclaimed"))
      assert.equal(spent.size, notes.length, `the token of ${amount} is not spent`);
  }

  /** Whether the deposit or redemption was made. */
  async #auditAtReserve({ verb, amount, payer, said, to }: Payment, own: Line[]): Promise<boolean> {
    const { reserve } = this.truth;
    const moved =
      verb === "redeem"
        ? (await reserve.balances([to])).filter((it) => it > 0n)
        : (await reserve.transfersFrom([payer.account]))
            .map((it) => it.amount)
            .filter((it) => it === amount);
    const [isMade, name] = [moved.length > 0, `${verb} ${amount}`];
    assert.deepEqual(moved, isMade ? [amount] : [], name);
    if (said.word !== "open") assert.equal(said.word === "done", isMade, name);
    const statuses = own.filter(({ kind }) => kind === verb).map(({ status }) => status);
    assert(!isMade || statuses.length > 0, `${name} is in no history`);
    for (const status of statuses) assert.equal(status !== "failed", isMade, `${name} ${status}`);
    return isMade;
  }

  async #show(token: string | undefined): Promise<void> {
    if (!token) return;
    await this.stall.receive(token).catch((error: unknown) => {
      if (!(error instanceof Problem && error.code === 715)) throw error;
    });
  }

  #open(words?: string): Promise<Wallet> {
    return Wallet.join(new MemoryStore(), this.mint.invite, { patienceMs: TIMEOUT_MS, words });
  }

  #took(member: Member, amount: bigint): void {
    this.#takers.set(amount, new Set(this.#takers.get(amount)).add(member));
  }

  #count(name: string): void {
    this.#counts.set(name, (this.#counts.get(name) ?? 0) + 1);
  }
}
