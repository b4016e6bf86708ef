// Either wallet restores what the other made, and notices the other's restore.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, before, describe, test } from "node:test";
import { ignoreSilence } from "../core/errors.ts";
import { MemoryStore, missing, verifyProof, Wallet, type Started } from "../core/index.ts";
import { LocalFederation, TIMEOUT_MS, until } from "./federation.ts";

const mint = new LocalFederation();
const join = (words?: string) =>
  Wallet.join(new MemoryStore(), mint.invite, { patienceMs: TIMEOUT_MS, words });
const commandLine =
  (member: string) =>
  async (...command: string[]) =>
    JSON.parse(await mint.wallet(member, "--json", ...command));

/** Left to itself, `pay` does without the lock if the mint is silent for 5 s, as it may be on a busy machine. */
async function payLocked(wallet: Wallet, request: string): Promise<Started> {
  let payment: Started | undefined;
  await until(
    async () => (payment = await wallet.pay(request, undefined, true).catch(ignoreSilence)),
  );
  return payment!;
}

/** What a scenario asks of either wallet. A call that is refused throws its `code`. */
interface Member {
  deposit(amount: bigint): Promise<unknown>;
  send(amount: bigint): Promise<string>;
  pay(request: string): Promise<string>;
  receive(token: string): Promise<unknown>;
  spendable(): Promise<bigint>;
  statusesOf(kind: string): Promise<string[]>;
  words(): Promise<string>;
}

async function inBrowser(words?: string): Promise<Member> {
  const wallet = await join(words);
  await wallet.resume();
  return {
    deposit: (amount) => wallet.faucet(amount).then(() => wallet.deposit(amount)),
    send: async (amount) => (await wallet.send(amount)).token!,
    pay: async (request) => (await payLocked(wallet, request)).token!,
    receive: (token) => wallet.receive(token),
    spendable: async () => (await wallet.overview()).balance.spendable,
    statusesOf: async (kind) => statuses(await wallet.history(), kind),
    words: () => wallet.words(),
  };
}

async function onCommandLine(words?: string): Promise<Member> {
  const name = randomUUID();
  const cli = (...command: string[]) =>
    commandLine(name)(...command).catch((error) => Promise.reject(JSON.parse(error.stdout).error));
  await (words ? mint.restore(name, words) : cli("join", mint.invite));
  return {
    deposit: (amount) => cli("faucet", `${amount}`).then(() => cli("deposit", `${amount}`)),
    send: async (amount) => (await cli("send", `${amount}`)).token,
    pay: async (request) => (await cli("pay", request)).token,
    receive: (token) => cli("receive", token),
    spendable: async () => BigInt((await cli("balance")).balance.spendable),
    statusesOf: async (kind) => statuses((await cli("history")).operations, kind),
    words: async () => (await cli("words")).words,
  };
}

async function funded(open: () => Promise<Member>): Promise<Member> {
  const member = await open();
  await member.deposit(1000n);
  return member;
}

function statuses(operations: { kind: string; status: string }[], kind: string): string[] {
  return operations.filter((it) => it.kind === kind).map(({ status }) => status);
}

describe("both wallets", { concurrency: true }, () => {
  before(() => mint.start());
  after(() => mint.stop());

  test("the command line takes over from the browser", async () => {
    const [web, cli] = [await join(), commandLine("heir")];
    await web.faucet(1000n);
    await web.deposit(1000n);
    await web.redeem(30n);
    await web.lock(400n, (await (await join()).overview()).address);

    await mint.restore("heir", await web.words());
    await cli("deposit", "30");
    const { balance } = await cli("balance");
    assert.deepEqual([balance.spendable, balance.unclaimed], [600, 400]);
    await assert.rejects(web.redeem(1n), { code: 712 });
    assert.equal((await web.overview()).operations.at(-1)!.isByRestore, true);
  });

  test("the browser finds all that the command line has paid with keys", async () => {
    const [cli, payee] = [commandLine("office"), await join()];
    const { address } = await payee.overview();
    await cli("join", mint.invite);
    await cli("faucet", "1000");
    await cli("deposit", "1000");
    const may = await cli("lock", "100", "--to", address, "--key", "may");
    const june = await cli("lock", "100", "--to", address, "--key", "june");
    const tip = await cli("send", "50", "--key", "tip");
    await cli("redeem", "30", "--key", "friday");

    const heir = await join((await cli("words")).words);
    await heir.resume();
    assert.equal((await heir.overview()).balance.spendable, 1000n - 200n - 50n - 30n);
    assert.equal(await heir.reserveBalance(), 30n);
    const locks = (await heir.history()).filter(({ kind }) => kind === "lock");
    assert.deepEqual(new Set(locks.map(({ token }) => token)), new Set([may.token, june.token]));
    await payee.receive(tip.token);
    assert.equal((await payee.overview()).balance.spendable, 50n);
  });

  test("the command line pays a key again whose token the browser has taken back", async () => {
    const [cli, payee] = [commandLine("tipper"), await join()];
    await cli("join", mint.invite);
    await cli("faucet", "1000");
    await cli("deposit", "1000");
    await cli("send", "50", "--key", "taken back");
    const { token } = await cli("send", "20", "--key", "received");

    const heir = await join((await cli("words")).words);
    await heir.resume();
    await heir.takeBack((await heir.history()).find(({ amount }) => amount === 50n)!);
    await heir.receive(token);
    await cli("receive", (await heir.send(1000n)).token!);
    for (const [amount, key] of [
      ["50", "taken back"],
      ["20", "received"],
    ] as const) {
      const again = await cli("send", amount, "--key", key);
      assert.equal(again.repeated, false);
      await payee.receive(again.token);
    }
    assert.equal((await payee.overview()).balance.spendable, 70n);
  });

  test("each pays the other's request, and believes its proof", async () => {
    const [web, cli] = [await join(), commandLine("stall")];
    await cli("join", mint.invite);
    await web.faucet(1000n);
    await web.deposit(1000n);
    const { token, proof } = await payLocked(
      web,
      await mint.wallet("stall", "request", "740", "--memo", "café"),
    );
    assert.match(await mint.wallet("stall", "proof", proof!), /café/);
    await cli("receive", token!);

    const request = web.request({ amount: 300n, id: "B-2" });
    const paid = await cli("pay", request);
    const payment = await web.accept(paid.token, request);
    assert.deepEqual([payment.isFinal, missing(payment)], [true, 0n]);
    const shown = await mint.wallet("stall", "proof", String(paid.operation.number));
    assert.equal(verifyProof(web.mint, shown).id, "B-2");
  });

  test("the browser takes over from the command line", async () => {
    const cli = commandLine("lost");
    await cli("join", mint.invite);
    await cli("faucet", "1000");
    await cli("deposit", "1000");
    await cli("redeem", "30");
    const { token } = await cli("lock", "400", "--to", (await (await join()).overview()).address);

    const web = await join((await cli("words")).words);
    await web.resume();
    assert.equal((await web.deposit(30n)).progress, "done");
    const { balance, operations } = await web.overview();
    assert.deepEqual(
      [balance.spendable, operations.flatMap((it) => it.token ?? [])],
      [600n, [token]],
    );
    await cli("check");
    assert.equal((await cli("balance")).balance.spendable, 0);
  });

  for (const [first, second] of [
    [inBrowser, onCommandLine],
    [onCommandLine, inBrowser],
  ] as const) {
    test(`a request that was paid ${first.name} is not paid again ${second.name}`, async () => {
      const [payer, stall] = [await funded(first), await join()];
      const requests = [100n, 200n].map((amount) => stall.request({ amount }));
      await stall.receive(await payer.pay(requests[0]!));
      await payer.pay(requests[1]!);
      const heir = await second(await payer.words());
      for (const request of requests) await assert.rejects(heir.pay(request), { code: 731 });
      assert.equal(await heir.spendable(), 700n);
    });

    test(`an own token that was collected is not called returned ${first.name}`, async () => {
      const [payer, payee] = [await funded(first), await second()];
      const token = await payer.send(100n);
      await payee.receive(token);
      await payer.receive(token).catch(() => {});
      assert.match((await payer.statusesOf("send")).join(), /^(done|spent)$/);
      assert.deepEqual([await payer.spendable(), await payee.spendable()], [900n, 100n]);
    });
  }
});
