// A token pays once, and is reissued whatever else is stuck.

import assert from "node:assert/strict";
import { test } from "node:test";
import { wordingOf } from "../app/outcomes.ts";
import { SERIES_LENGTH } from "../core/limits.ts";
import { decode } from "../core/protocol/borsh.ts";
import { Request } from "../core/protocol/request.ts";
import { startOf } from "../core/wallet/operations/counters.ts";
import { SILENCE, Simulation, SOUND, without, type Device } from "./simulation.ts";

test("one token pays one of two tills, even if they count alike", async (t) => {
  const world = new Simulation(t);
  const [payer, words] = [await world.member(100n), await (await world.member()).wallet.words()];
  const tills = [await restored(world, words), await restored(world, words)];
  const { token } = await world.run(payer.wallet.send(8n));
  const held = [];
  for (const till of tills) {
    await till.disk.write((purse) => ({ ...purse!, ...startOf(7) }));
    // Each till sees that the token is unspent, before either request is let through.
    till.network = without(/submit/);
    held.push(await world.run(till.wallet.receive(token!)));
    till.network = SOUND;
  }
  const endings = [];
  for (const [i, { wallet }] of tills.entries())
    endings.push((await world.run(wallet.finish(held[i]!))).status);
  assert.deepEqual(endings, ["done", "failed"]);
});

test("a payer who holds requests back cannot move a till to another series", async (t) => {
  const world = new Simulation(t);
  const [payer, words] = [await world.member(100n), await (await world.member()).wallet.words()];
  const till = await restored(world, words);
  const series = async () => Math.floor((await till.purse()).nextCounter / SERIES_LENGTH);
  const first = await series();
  const pay = async () =>
    world.run(till.wallet.receive((await world.run(payer.wallet.send(1n))).token!));
  till.network = without(/submit/);
  const held = await pay();
  till.network = SOUND;
  assert.equal((await pay()).status, "done");
  assert.equal((await world.run(till.wallet.finish(held))).status, "done");
  assert.equal(await series(), first);
});

test("payments that overlap at a restored till take one request each", async (t) => {
  const world = new Simulation(t);
  const [payer, words] = [await world.member(1000n), await (await world.member()).wallet.words()];
  const tokens = [];
  while (tokens.length < 12) tokens.push((await world.run(payer.wallet.send(1n))).token!);
  const [till, tags] = [await restored(world, words), [] as string[]];
  till.network = async (call) => {
    if (call.url.endsWith("/submit")) tags.push(decode(Request, call.body as never).terms.tag);
    await new Promise((resolve) => setTimeout(resolve, 300));
    return SOUND(call);
  };
  await world.run(Promise.all(tokens.map((token) => till.wallet.receive(token))));
  assert.deepEqual([await till.spendable(), tags.length, new Set(tags).size], [12n, 12, 12]);
});

test("a locked token is final in only one of two exact copies, and not before its reissue", async (t) => {
  const world = new Simulation(t);
  const [payer, till] = [await world.member(100n), await world.member()];
  const copy = await world.copyOf(till);
  const { token } = await world.run(payer.wallet.lock(8n, (await till.wallet.overview()).address));
  const seen = [];
  for (const { wallet } of [till, copy]) {
    const accepted = await wallet.accept(token!);
    const ended = await world.run(wallet.finish(accepted));
    seen.push([accepted.progress, wordingOf(accepted).badge, ended.progress]);
  }
  assert.deepEqual(seen, [
    ["pending", "Not final", "done"],
    ["pending", "Not final", "inDoubt"],
  ]);
});

const STUCK: Record<string, (till: Device) => Promise<unknown>> = {
  "a restore without the reserve"(till) {
    till.network = without(/^reserve/);
    return till.wallet.restore();
  },
  "a search that gets no answer"(till) {
    till.network = without(/find/);
    return till.wallet.restore();
  },
  async "many deposits that get no answer"(till) {
    await till.wallet.faucet(100n);
    till.network = without(/^reserve\/transfers/);
    return Promise.all(Array.from({ length: 20 }, () => till.wallet.deposit(5n)));
  },
  "a redemption that gets no answer"(till) {
    const isPayout = (body: unknown) => decode(Request, body as never).terms.payout;
    till.network = (call) =>
      /submit/.test(call.url) && isPayout(call.body) ? SILENCE : SOUND(call);
    return till.wallet.redeem(1n);
  },
};

for (const [name, getStuck] of Object.entries(STUCK)) {
  test(`no token and no payment waits behind ${name}`, async (t) => {
    const world = new Simulation(t);
    const [payer, till] = [await world.member(1000n), await world.member(10n)];
    await world.run(getStuck(till)).catch(() => {});
    const { token } = await world.run(payer.wallet.send(500n));
    const { number } = await till.wallet.accept(token!);
    till.wallet.resume().catch(() => {});
    await world.pass(1000);
    assert.equal((await till.purse()).operations[number]!.status, "done");

    const start = Date.now();
    for (let count = 0; count < 12; count++) await world.run(till.wallet.send(1n));
    assert(Date.now() - start < 1000);
  });
}

test("a restore hands over the notes without the reserve, and the deposits later", async (t) => {
  const world = new Simulation(t);
  const ada = await world.member(100n);
  await world.run(ada.wallet.faucet(20n));
  ada.network = without(/attest/);
  await world.run(ada.wallet.deposit(20n));
  const heir = await world.device(await ada.wallet.words());
  heir.network = without(/^reserve/);
  heir.wallet.resume().catch(() => {});
  await world.pass(1000);
  assert.equal(await heir.spendable(), 100n);

  heir.network = SOUND;
  await world.run((await heir.start()).wallet.resume());
  assert.equal(await heir.spendable(), 120n);
  assert(!(await heir.purse()).operations.some(({ problem }) => problem));
});

async function restored(world: Simulation, words: string): Promise<Device> {
  const till = await world.device(words);
  await world.run(till.wallet.resume());
  return till;
}
