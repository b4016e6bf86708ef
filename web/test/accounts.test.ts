// Money at the reserve: fresh payout accounts, deposits from them, and payouts that are late.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ask } from "../core/net/http.ts";
import { connectionTo } from "../core/net/routes.ts";
import { wordingOf } from "../app/outcomes.ts";
import { AccountText, Wallet } from "../core/index.ts";
import { SILENCE, Simulation, SOUND, without, type Device } from "./simulation.ts";

test("each payout has a fresh account, and a restore finds them all", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await withPayouts(world, 10n, 20n), await world.member(100n)];
  const { token } = await world.run(bo.wallet.send(7n));
  world.mint.isClosed = true;
  await world.run(ada.wallet.receive(token!));
  const paid = [...world.mint.records.values()].flatMap(
    (it) => it.acceptance.payout?.account ?? [],
  );
  assert.equal(new Set([...paid, AccountText.parse(ada.wallet.account)]).size, 4);
  const heir = await world.device(await ada.wallet.words());
  await world.run(heir.wallet.resume());
  for (const { wallet } of [ada, heir]) assert.equal(await world.run(wallet.reserveBalance()), 37n);
});

test("a deposit takes the smallest account that covers it, and links others only if it must", async (t) => {
  const world = new Simulation(t);
  const ada = await withPayouts(world, 40n, 10n, 20n);
  const held = async () => (await ada.purse()).accounts.map((it) => world.mint.balance(it.account));
  await world.run(ada.wallet.deposit(15n));
  assert.deepEqual(await held(), [40n, 10n, 5n]);

  world.mint.transferFee = 1n;
  assert.equal((await world.run(ada.wallet.deposit(53n))).problem?.code, 602);
  assert.equal((await world.run(ada.wallet.quote("deposit", 51n))).reserveFee, 3n);
  await world.run(ada.wallet.deposit(51n));
  assert.deepEqual([await held(), await ada.spendable()], [[0n, 0n, 1n], 66n]);
});

test("no transfer is sent that the account cannot cover, even of two at once", async (t) => {
  const world = new Simulation(t);
  const ada = await withPayouts(world, 10n);
  let transfers = 0;
  ada.network = (call) => ((transfers += +(call.url === "reserve/transfers")), SOUND(call));
  const both = await world.run(Promise.all([ada.wallet.deposit(10n), ada.wallet.deposit(10n)]));
  assert.deepEqual([both.map((it) => it.progress), transfers], [["done", "failed"], 1]);
});

test("a deposit that waits counts once, with its fee, whenever its transfer is made", async (t) => {
  const world = new Simulation(t);
  // The second deposit makes fewer calls than that before its own transfer.
  for (let madeAt = 0; madeAt < 12; madeAt++) {
    const ada = await world.member();
    world.mint.transferFee = 0n;
    await world.run(ada.wallet.faucet(8n));
    world.mint.transferFee = 1n;
    let [make, calls] = [() => {}, 0];
    ada.network = (call) =>
      call.url === "reserve/transfers" ? ((make = call.deliver), SILENCE) : SOUND(call);
    assert.equal((await world.run(ada.wallet.deposit(4n))).step, "transferring");
    await assert.rejects(world.run(ada.wallet.quote("deposit", 3n)), { code: 602 });
    ada.network = (call) => (calls++ === madeAt && make(), SOUND(call));
    assert.equal((await world.run(ada.wallet.deposit(2n))).progress, "done", `at ${madeAt}`);
  }
});

test("a deposit that begins while another reads the balance counts once", async (t) => {
  const world = new Simulation(t);
  const ada = await world.member();
  await world.run(ada.wallet.faucet(6n));
  ada.network = async (call) => {
    if (call.url.startsWith("reserve/accounts")) {
      ada.network = SOUND;
      await ada.wallet.deposit(4n);
    }
    return SOUND(call);
  };
  assert.equal((await world.run(ada.wallet.deposit(2n))).progress, "done");
  assert.equal(await ada.spendable(), 6n);
});

test("a restore claims a deposit from a payout account that was cut short", async (t) => {
  const world = new Simulation(t);
  const ada = await withPayouts(world, 10n, 20n);
  ada.network = without(/attest/);
  await world.run(ada.wallet.deposit(30n));
  const heir = await world.device(await ada.wallet.words());
  await world.run(heir.wallet.resume());
  assert.equal(await heir.spendable(), 30n);
});

test("a redemption is not done until the reserve has paid", async (t) => {
  const world = new Simulation(t);
  const ada = await world.member(100n);
  ada.network = without(/^reserve/);
  const late = await world.run(ada.wallet.redeem(30n));
  assert.deepEqual([late.progress, wordingOf(late).badge], ["pending", "On its way"]);
  const { spendable, pending } = (await ada.wallet.overview()).balance;
  assert.deepEqual([spendable, pending], [70n, 0n]);
  ada.network = SOUND;
  await world.run(ada.wallet.resume());
  assert.equal((await ada.purse()).operations[late.number]!.status, "done");
});

test("deposits and redemptions wait while the mint has paused them, and say why", async (t) => {
  const world = new Simulation(t);
  const ada = await world.member(100n);
  await world.run(ada.wallet.faucet(5n));
  const usual = ada.options();
  const pausing: typeof fetch = async (url, options) =>
    /submit$/.test(url as string)
      ? new Response('{"code": 304, "retry_after_ms": 1}', { status: 503 })
      : usual.fetch!(url, options);
  const wallet = (await Wallet.open(ada.disk, { ...usual, fetch: pausing }))!;
  for (const waiting of [await world.run(wallet.deposit(5n)), await world.run(wallet.redeem(30n))])
    assert.match(wordingOf(waiting).explanation, /lost part of its records.*do not do it again/);
  await world.run(ada.wallet.resume());
  assert.deepEqual([await ada.spendable(), await world.run(wallet.reserveBalance())], [75n, 30n]);
});

async function withPayouts(world: Simulation, ...amounts: bigint[]): Promise<Device> {
  const member = await world.member(amounts.reduce((sum, amount) => sum + amount));
  for (const amount of amounts) await world.run(member.wallet.redeem(amount));
  return member;
}

test("a page under HTTPS says why it cannot call a reserve that has none", async (t) => {
  const world = new Simulation(t);
  const connection = connectionTo([], { fetch: () => Promise.reject(new TypeError("blocked")) });
  const call = (url: string) =>
    world.run(ask(connection, [url], { party: "reserve", path: "/terms", verify: String }));
  await assert.rejects(call("http://reserve.example"), /reserve is not answering/);
  Object.assign(globalThis, { location: new URL("https://wallet.example") });
  t.after(() => Reflect.deleteProperty(globalThis, "location"));
  await assert.rejects(call("http://reserve.example"), /reserve.example is not encrypted/);
  await assert.rejects(call("http://127.0.0.1"), /reserve is not answering/);
});

test("two deposits at once both gather from several accounts", async (t) => {
  const world = new Simulation(t);
  for (const amount of [18n, 20n, 25n, 30n]) {
    const ada = await world.member(60n);
    for (let i = 0; i < 6; i++) await world.run(ada.wallet.redeem(10n));
    const tabs = [ada.wallet, await ada.newTab()];
    await world.run(Promise.all(tabs.map((tab) => tab.deposit(amount))));
    assert.equal(await ada.spendable(), 2n * amount);
    assert.equal(await world.run(ada.wallet.reserveBalance()), 60n - 2n * amount);
  }
});

test("deposits at once cost what they would in turn, from one tab or several", async (t) => {
  const world = new Simulation(t);
  for (const tabCount of [1, 2, 5, 1, 2, 5]) {
    world.mint.transferFee = 0n;
    const ada = await withPayouts(world, ...Array<bigint>(6).fill(1000n));
    const tabs = await Promise.all(Array.from({ length: tabCount }, () => ada.newTab()));
    world.mint.transferFee = 10n;
    const lag = () => new Promise((resolve) => setTimeout(resolve, world.below(300)));
    ada.network = (call) => lag().then(call.deliver).finally(lag);
    await world.run(Promise.all([0, 1, 2, 3, 4].map((i) => tabs[i % tabCount]!.deposit(1170n))));
    const left = await world.run(ada.wallet.reserveBalance());
    assert.deepEqual([await ada.spendable(), left], [5850n, 50n]);
  }
});

test("a tab that dies while it gathers holds up no deposit, and each move is made once", async (t) => {
  const world = new Simulation(t);
  for (const made of [0, 1, 2, 3]) {
    world.mint.transferFee = 0n;
    const ada = await withPayouts(world, 100n, 100n, 100n, 100n);
    world.mint.transferFee = 1n;
    let sent = 0;
    ada.network = (call) => {
      if (call.url !== "reserve/transfers" || ++sent < made) return SOUND(call);
      if (sent === made) call.deliver();
      ada.lose();
      return SILENCE;
    };
    void ada.wallet.deposit(250n);
    await world.pass(1000);
    ada.network = SOUND;
    await ada.start();
    assert.equal((await world.run(ada.wallet.deposit(145n))).progress, "done");
    await world.run(ada.wallet.resume());
    const left = await world.run(ada.wallet.reserveBalance());
    assert.deepEqual([await ada.spendable(), left], [395n, 0n]);
  }
});

for (const hasVerdict of [true, false])
  test(`a deposit plans again if another device has taken a move's money, ${hasVerdict ? "with" : "without"} a verdict`, async (t) => {
    const world = new Simulation(t);
    const ada = await withPayouts(world, 40n, 30n, 20n);
    const [other, usual] = [await world.copyOf(ada), ada.options()];
    let move: unknown;
    const racing: typeof fetch = async (url, options) => {
      if (!move && (url as string).endsWith("reserve/transfers")) {
        move = options!.body;
        await other.wallet.deposit(30n);
      }
      return move && options!.body === move && !hasVerdict
        ? new Response('{"code": 625}', { status: 409 })
        : usual.fetch!(url, options);
    };
    const wallet = (await Wallet.open(ada.disk, { ...usual, fetch: racing }))!;
    assert.equal((await world.run(wallet.deposit(55n))).progress, "done");
    await world.run(wallet.resume());
    const { spendable, pending } = (await wallet.overview()).balance;
    assert.deepEqual([spendable, pending, await world.run(wallet.reserveBalance())], [55n, 0n, 5n]);
  });

test("redeemed money is paid on to another account, once, and no more than there is", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await world.member(100n), await world.member()];
  for (const amount of [60n, 40n]) await world.run(ada.wallet.redeem(amount));
  world.mint.transferFee = 1n;
  const to = bo.wallet.account;
  await assert.rejects(world.run(ada.wallet.transfer(to, 99n)), { code: 602 });
  assert.deepEqual(await world.run(ada.wallet.quoteTransfer(to)), { amount: 98n, reserveFee: 2n });

  ada.network = async ({ url, deliver }) => {
    const answer = deliver();
    return url === "reserve/transfers" ? SILENCE : answer;
  };
  const first = await world.run(ada.wallet.transfer(to, 70n));
  assert.equal(first.progress, "pending");
  ada.network = SOUND;
  assert.equal((await world.run(ada.wallet.transfer(to))).amount, 27n);
  await world.run((await ada.start()).wallet.resume());
  assert.equal((await ada.wallet.finish(first)).progress, "done");
  const sums = await world.run(Promise.all([ada, bo].map((it) => it.wallet.reserveBalance())));
  assert.deepEqual(sums, [0n, 97n]);
});
