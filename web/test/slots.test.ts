// A payer's lock leaves its payee's words a way to it, so a final token outlasts the device that took it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ABSENT_SLOTS_MIN, OPEN_SLOTS_MAX, SLOT_TAGS } from "../core/limits.ts";
import { Simulation } from "./simulation.ts";

type Member = Awaited<ReturnType<Simulation["member"]>>;

async function sell(world: Simulation, stall: Member, payer: Member): Promise<string> {
  const { token } = await world.run(payer.wallet.pay(stall.wallet.request({ amount: 16n })));
  assert.equal((await stall.wallet.accept(token!)).isFinal, true);
  return token!;
}

async function restored(world: Simulation, lost: Member) {
  const heir = await world.device(await lost.wallet.words());
  await world.run(heir.wallet.restore());
  return heir;
}

test("the words restore a final payment that was never reissued, and its token is then no new one", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(100n), await world.member()];
  const token = await sell(world, stall, ada);
  const heir = await restored(world, stall);
  assert.equal(await heir.spendable(), 16n);
  await assert.rejects(heir.wallet.accept(token), { code: 718 });
  assert.equal((await world.run(heir.wallet.recover(token))).status, "done");
  assert.equal(await heir.spendable(), 16n);
});

test("a restore on the device that holds a final token counts it once", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(100n), await world.member(7n)];
  await sell(world, stall, ada);
  await world.run(stall.wallet.restore());
  await world.run(stall.wallet.resume());
  assert.equal(await stall.spendable(), 23n);
});

test("unpaid requests leave no gap that a restore cannot cross", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(100n), await world.member()];
  for (const unpaid of [ABSENT_SLOTS_MIN + OPEN_SLOTS_MAX - 1, 63, 63, 63, 63]) {
    for (let i = 0; i < unpaid; i++) stall.wallet.request({ amount: 1n });
    await sell(world, stall, ada);
  }
  assert.equal(await (await restored(world, stall)).spendable(), 80n);
});

test("a full slot stops no payment, and the payer's token still brings what the words do not", async (t) => {
  const world = new Simulation(t);
  const stall = await world.member();
  const [request, tokens] = [stall.wallet.request({ amount: 16n }), [] as string[]];
  while (tokens.length <= SLOT_TAGS) {
    const payer = await world.member(20n);
    tokens.push((await world.run(payer.wallet.pay(request))).token!);
    assert.equal(await payer.spendable(), 4n);
  }
  const heir = await restored(world, stall);
  assert.equal(await heir.spendable(), 16n * BigInt(SLOT_TAGS));
  await world.run(heir.wallet.recover(tokens.at(-1)!));
  assert.equal(await heir.spendable(), 16n * BigInt(tokens.length));
});
