// An operation is done, or is not and never will be, or is on disk and goes on. The wallet says which.

import assert from "node:assert/strict";
import { test } from "node:test";
import { wordingOf } from "../app/outcomes.ts";
import type { Wallet } from "../core/index.ts";
import { AccountText, TokenText } from "../core/protocol/text.ts";
import { repeated } from "./example.ts";
import { SILENCE, Simulation, SOUND, UNANSWERED, without, type Device } from "./simulation.ts";

const SHOP = repeated("77");
const FULL = new Error("the disk is full");

type Pay = (wallet: Wallet, address: string, signal?: AbortSignal) => ReturnType<Wallet["send"]>;
const PAYMENTS: Record<string, Pay> = {
  send: (wallet, _, signal) => wallet.send(5n, signal),
  lock: (wallet, address, signal) => wallet.lock(5n, address, signal),
  redeem: (wallet, _, signal) => wallet.redeem(5n, AccountText.format(SHOP), signal),
  deposit: (wallet, _, signal) => wallet.deposit(5n, signal),
};

for (const [kind, pay] of Object.entries(PAYMENTS)) {
  const made = async (device: Device) =>
    (await device.purse()).operations.filter((it) => it.kind === kind && it.amount === 5n);

  test(`a ${kind} that is left during any call is in the history by then, or never`, async (t) => {
    const world = new Simulation(t, { noteFee: 1n });
    for (let [calls, wasLeft] = [0, true]; wasLeft; calls++) {
      const [ada, address] = await withOneNote(world);
      const leaving = new AbortController();
      let [left, shown] = [calls, 0];
      ada.network = async (call) => {
        if (left-- === 0) (leaving.abort(), (shown = (await made(ada)).length));
        return SOUND(call);
      };
      const hasReturned = await world.run(pay(ada.wallet, address, leaving.signal).then(yes, no));
      wasLeft = leaving.signal.aborted;
      await world.run(ada.wallet.resume());
      assert.equal((await made(ada)).length, wasLeft ? shown : 1);
      assert.equal((await made(ada)).length, Number(hasReturned));
    }
  });

  test(`a ${kind} whose disk fills up at any write throws only if it is never made`, async (t) => {
    const world = new Simulation(t, { noteFee: 1n });
    for (let [writes, left] = [0, -1]; left < 0; writes++) {
      const [ada, address] = await withOneNote(world);
      left = writes;
      ada.write = (change) => (left-- > 0 ? ada.disk.write(change) : Promise.reject(FULL));
      const hasReturned = await world.run(pay(ada.wallet, address).then(yes, no));
      ada.write = (change) => ada.disk.write(change);
      await world.run(ada.wallet.resume());
      const ending = kind === "send" || kind === "lock" ? "unclaimed" : "done";
      const endings = (await made(ada)).map(({ status }) => status);
      assert.deepEqual(endings, hasReturned ? [ending] : []);
    }
  });

  test(`a ${kind} that is killed inside any write is not acted on until it is on disk`, async (t) => {
    const world = new Simulation(t, { noteFee: 1n });
    for (let [writes, isKilled] = [0, true]; isKilled; writes++) {
      const [ada, address] = await withOneNote(world);
      const killed = new Promise<boolean>((kill) => {
        let left = writes;
        ada.write = (change) =>
          ada.disk.write(change).then(() => (left-- === 0 ? (kill(true), SILENCE) : undefined));
      });
      isKilled = await world.run(Promise.race([killed, pay(ada.wallet, address).then(no)]));

      // The write that was cut short can be read, but a power cut would undo it until the next.
      let isSynced = !isKilled;
      const risked: string[] = [];
      ada.write = (change) => ada.disk.write(change).then(() => void (isSynced = true));
      ada.network = (call) => (isSynced || risked.push(call.url), SOUND(call));
      await ada.start();
      if (kind === "send") await ada.wallet.overview().then(() => isSynced || risked.push("token"));
      await world.run(ada.wallet.resume());
      assert.deepEqual(risked, []);
    }
  });
}

test("after a kill, a wallet whose disk is full vouches for nothing but its backup", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await world.member(100n), await world.member()];
  const { token } = await world.run(ada.wallet.lock(16n, (await bo.wallet.overview()).address));
  // Each is killed in a write, which can be read, but which a power cut would undo.
  for (const it of [ada, bo]) it.write = (change) => it.disk.write(change).then(() => SILENCE);
  void ada.wallet.send(5n);
  void bo.wallet.accept(token!);
  await world.pass(1000);
  for (const it of [ada, bo]) {
    it.write = (change) => it.purse().then((purse) => (change(purse), Promise.reject(FULL)));
    await it.start();
  }
  await assert.rejects(bo.wallet.accept(token!), FULL, "it says that it has accepted the token");
  await assert.rejects(ada.wallet.overview(), FULL, "it shows the token");
  assert.equal((await ada.wallet.backup()).words, (await ada.purse()).words);
});

test("a payment with no network sets no note aside, and one whose change is late is not made", async (t) => {
  const world = new Simulation(t, { noteFee: 1n });
  const [ada] = await withOneNote(world);
  ada.network = without(/./);
  await assert.rejects(world.run(ada.wallet.send(5n)), { code: 713 });
  assert.equal(await ada.spendable(), 64n);

  ada.network = UNANSWERED;
  await assert.rejects(world.run(ada.wallet.send(5n)), {
    code: 724,
    message: /payee has got nothing.*counts towards your next try/,
  });
  ada.network = SOUND;
  await world.run(ada.wallet.resume());
  assert.equal((await ada.purse()).operations.at(-1)!.kind, "change");
});

test("of a token that is partly spent, the wallet says how much", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await world.member(5000n), await world.member()];
  const payment = await world.run(ada.wallet.send(257n));
  const whole = TokenText.parse(payment.token!);
  const notes = whole.notes.filter(({ denomination }) => denomination > 0);
  await world.run(bo.wallet.receive(TokenText.format({ ...whole, notes })));
  const checked = await world.run(ada.wallet.checkClaimed(payment));
  assert.match(wordingOf(checked).explanation, /^256 of 257 is spent/);
  const { status, lost } = await world.run(ada.wallet.takeBack(payment));
  assert.deepEqual([status, lost], ["takenBack", 256n]);
});

test("a balance of 129 notes is redeemed whole, and costs nothing", async (t) => {
  const world = new Simulation(t, { noteFee: 2n });
  const till = await world.member();
  await world.run(till.wallet.faucet(129n * 12n));
  for (let count = 0; count < 129; count++) await world.run(till.wallet.deposit(12n));
  const { status, fee } = await world.run(till.wallet.redeem(129n * 8n, AccountText.format(SHOP)));
  assert.deepEqual([status, fee, world.mint.balance(SHOP)], ["done", 0n, 129n * 8n]);
});

/** A member who has one note of 64 and 5 at the reserve, and an address to pay to. */
async function withOneNote(world: Simulation): Promise<[Device, string]> {
  const ada = await world.member(66n);
  await world.run(ada.wallet.faucet(5n));
  return [ada, (await ada.wallet.overview()).address];
}

const [yes, no] = [() => true, () => false];
