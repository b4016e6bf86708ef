// A token that pays a request offline has a mark, by which the payer's other devices know that it was collected.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { wordingOf } from "../app/outcomes.ts";
import { PAGE_NOTICES } from "../core/limits.ts";
import { Joiner, split } from "../core/protocol/parts.ts";
import { findMark } from "../core/protocol/pasted.ts";
import { newSalt } from "../core/wallet/purse.ts";
import { Simulation, SOUND, without } from "./simulation.ts";

test("a request that was paid offline is not paid again after a restore, or by a copy", async (t) => {
  const { world, stall, copy, request, token, restored } = await paidOffline(t);
  await world.run(stall.wallet.receive(token));
  const heir = await restored();
  heir.network = without(/./);
  for (const { wallet } of [heir, heir, copy])
    await assert.rejects(world.run(wallet.pay(request)), { code: 731 });
  const sends = (await heir.wallet.history()).filter(({ kind }) => kind === "send");
  assert.deepEqual(
    sends.map((it) => [it.amount, wordingOf(it).change]),
    [[127n, 0n]],
  );
  await world.run(stall.wallet.checkOvertaken());
  assert.deepEqual([await heir.spendable(), await stall.spendable()], [873n, 127n]);
  assert.deepEqual((await stall.purse()).notices.own, []);
});

test("a restore finds a mark that its purse had skipped", async (t) => {
  const { world, stall, empty, request, token } = await paidOffline(t);
  for (let i = 0; i < PAGE_NOTICES; i++)
    world.mint.notices.push({ id: newSalt(), mac: newSalt().slice(16) });
  await world.run(stall.wallet.receive(token));
  await world.run(empty.wallet.resume());
  await world.run(empty.wallet.restore());
  await assert.rejects(world.run(empty.wallet.pay(request)), { code: 731 });
});

test("the request is still due if its token was not collected, or came back", async (t) => {
  const { world, ada, request, token, restored } = await paidOffline(t);
  await world.run(ada.wallet.receive(token));
  await world.run(ada.wallet.pay(request, undefined, false));
  const heir = await restored();
  await world.run(heir.wallet.pay(request));
  assert.equal(await heir.spendable(), 873n);
});

test("a mark outlasts a quoted mail, and a loop of QR codes", async (t) => {
  const { token } = await paidOffline(t);
  const mark = token.split("-")[1];
  assert.equal(mark?.length, 16);
  assert.equal(findMark(`Here: ${token.toUpperCase().replace(/.{7}/g, "$&\n> ")}. Bye`), mark);
  assert.equal(findMark(token.slice(0, -1)), undefined);
  const [parts, joiner] = [split(token), new Joiner()];
  for (const part of parts) assert.match(part, /^HMPART[/0-9A-Z]+$/);
  assert.equal(parts.map((part) => joiner.add(part)).at(-1), token);
});

async function paidOffline(t: TestContext) {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(), await world.member()];
  const empty = await world.copyOf(ada);
  await world.run(ada.wallet.faucet(1000n).then(() => ada.wallet.deposit(1000n)));
  const [copy, request] = [await world.copyOf(ada), stall.wallet.request({ amount: 127n })];
  ada.network = without(/./);
  const token = (await world.run(ada.wallet.pay(request))).token!;
  ada.network = SOUND;
  const restored = async () => {
    const heir = await world.device(await ada.wallet.words());
    await world.run(heir.wallet.resume());
    return heir;
  };
  return { world, ada, stall, empty, copy, request, token, restored };
}
