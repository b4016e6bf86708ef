// What the library's requests show the guardians.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, describe, test } from "node:test";
import { MemoryStore, Wallet } from "../core/index.ts";
import { decode } from "../core/protocol/borsh.ts";
import { notesIn, Request } from "../core/protocol/request.ts";
import { LocalFederation, TIMEOUT_MS } from "./federation.ts";

const lives = readFileSync("../docs/wallet-vectors.txt", "utf8").split("\nmint ").slice(1);
const fees = new Set(lives.map((life) => life.split("\n")[0]!));
const mints = Object.fromEntries([...fees].map((fee) => [fee, new LocalFederation()]));

describe("privacy", { concurrency: true }, () => {
  before(() => Promise.all(Object.entries(mints).map(([fee, it]) => it.start("--note-fee", fee))));
  after(() => Promise.all(Object.values(mints).map((it) => it.stop())));

  for (const [index, life] of lives.entries()) {
    test(`the wallet makes the requests of vector ${index + 1}`, async () => {
      const [fee, ...expected] = life.trimEnd().split("\n");
      const gateway = new Eavesdropper(mints[fee!]!);
      const [ada, bob, made] = [await gateway.member(), await gateway.member(), [] as string[]];
      for (const step of expected.filter((line) => !line.startsWith(" "))) {
        const [who, verb, amount] = step.split(" ");
        const [member, other] = who === "ada" ? [ada, bob] : [bob, ada];
        await act(member, other, verb!, BigInt(amount ?? 0));
        made.push(step, ...gateway.take().map(shape));
      }
      assert.deepEqual(made, expected);
    });
  }

  test("spent tokens do not make a wallet use a tag again", async () => {
    const gateway = new Eavesdropper(mints[0]!);
    const [payer, shop] = [await gateway.member(), await gateway.member()];
    await act(payer, shop, "deposit", 1n);
    for (let count = 0; count < 70; count++) {
      const payment = await payer.send(1n);
      await payer.takeBack(payment);
      assert.equal((await shop.receive(payment.token!)).problem?.code, 201);
    }
    const shown = gateway.take().map(({ terms }) => terms.tag);
    await act(payer, shop, "pay", 1n);
    assert(!shown.includes(gateway.take().at(-1)!.terms.tag));
  });

  test("padding waits for the mint, and fails no payment if it is spent", async () => {
    const gateway = new Eavesdropper(mints[0]!);
    const [payer, shop] = [await gateway.member(), await gateway.member()];
    for (const member of [payer, shop]) await act(member, member, "deposit", 99n);
    const { token } = await payer.lock(16n, (await shop.overview()).address);
    gateway.isOffline = true;
    const payment = await shop.receive(token!);
    assert.equal((await shop.overview()).balance.spendable, 99n);
    gateway.isOffline = false;

    await (await gateway.member(await shop.words())).resume();
    gateway.take();
    const { status, lost } = await shop.finish(payment);
    assert.deepEqual([status, lost], ["done", 0n]);
    const inputs = gateway.take().map((request) => shape(request).split(">")[0]!.trim());
    assert.deepEqual(inputs, ["0 1 2 3 4", "4"]);
    const { spendable, pending } = (await shop.overview()).balance;
    assert.deepEqual([spendable, pending], [99n - 15n + 16n, 0n]);
    const last = (await shop.overview()).operations.at(-1)!;
    assert.deepEqual([last.kind, last.amount], ["overtaken", 15n]);
  });
});

/** Makes wallets, and keeps the requests that they send. */
class Eavesdropper {
  isOffline = false;
  /** By their bytes, since a request may be sent more than once. */
  readonly #seen = new Map<string, Request>();

  constructor(private readonly mint: LocalFederation) {}

  member(words?: string): Promise<Wallet> {
    const listen: typeof fetch = async (url, options) => {
      if (this.isOffline) throw new TypeError("offline");
      if (String(url).endsWith("/submit")) {
        const bytes = options!.body as Uint8Array;
        this.#seen.set(bytes.join(), decode(Request, bytes));
      }
      return fetch(url, options);
    };
    const options = { fetch: listen, patienceMs: TIMEOUT_MS, isOffline: () => this.isOffline };
    return Wallet.join(new MemoryStore(), this.mint.invite, {
      ...options,
      ...(words && { words }),
    });
  }

  take(): Request[] {
    const requests = [...this.#seen.values()];
    this.#seen.clear();
    return requests;
  }
}

async function act(member: Wallet, other: Wallet, verb: string, amount: bigint): Promise<unknown> {
  switch (verb) {
    case "deposit":
      await member.faucet(amount);
      return member.deposit(amount);
    case "pay":
      return other.receive((await member.send(amount)).token!);
    case "lock":
      return other.receive((await member.lock(amount, (await other.overview()).address)).token!);
    case "redeem":
      return member.redeem(amount);
    case "tidy":
      return member.resume();
  }
  assert.fail(`no such step: ${verb}`);
}

function shape({ inputs, terms }: Request): string {
  assert.notEqual(inputs.kind, "notes", "a request without a salt would stand out");
  const notes = notesIn(inputs);
  const serials = notes.map(({ serial }) => serial);
  assert.deepEqual(serials, serials.toSorted());
  const ascending = notes.toSorted((a, b) => a.denomination - b.denomination);
  const list = (all: { denomination: number }[]) => all.map((it) => ` ${it.denomination}`).join("");
  return ` ${list(ascending)} >${list(terms.outputs)}`;
}
