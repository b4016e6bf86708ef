// A restore brings back the locked payments that their payees have not claimed.

import assert from "node:assert/strict";
import { test } from "node:test";
import { wordingOf } from "../app/outcomes.ts";
import { decode } from "../core/protocol/borsh.ts";
import { Statement } from "../core/protocol/statements.ts";
import { Simulation, type Device } from "./simulation.ts";

test("the words alone find them, for any number of payees", async (t) => {
  const world = new Simulation(t);
  const { ada, tokens } = await withLocks(world);
  const heir = await restored(world, await ada.wallet.words());
  assert.deepEqual(await tokensOf(heir), tokens);
  await world.run(heir.wallet.restore());
  assert.deepEqual([await tokensOf(heir), await heir.spendable()], [tokens, 300n]);
});

test("those with no memo are summed up, and found with the payees of a whole backup", async (t) => {
  const world = new Simulation(t);
  const { ada, tokens } = await withLocks(world);
  world.mint.memos.clear();
  await ada.disk.write(
    (purse) => (purse!.operations.forEach((it) => (it.lacksMemo = true)), purse!),
  );
  const { words, invite, payees } = await ada.wallet.backup();
  const [restore] = (await (await restored(world, words)).purse()).operations;
  assert.match(wordingOf(restore!).warning!, /700 in all.*give the address/);

  const heir = await restored(world, [words, invite, ...payees].join("\n"));
  assert.deepEqual(await tokensOf(heir), tokens);
  assert.equal(wordingOf((await heir.purse()).operations[0]!).warning, undefined);
});

test("guardians that are behind do not hide a memo", async (t) => {
  const world = new Simulation(t);
  const { ada, tokens } = await withLocks(world);
  const heir = await world.device(await ada.wallet.words());
  heir.network = async ({ url, deliver }) => {
    const said = url === "first/recall" && decode(Statement, deliver());
    if (!said || said.kind !== "recalled") return deliver();
    const items = said.value.items.map(({ key }) => ({ key, answer: null }));
    return Statement.write({ kind: "recalled", value: { ...said.value, position: 1n, items } });
  };
  await world.run(heir.wallet.resume());
  assert.deepEqual(await tokensOf(heir), tokens);
});

/** Ada has locked three payments, and only the first is claimed. */
async function withLocks(world: Simulation) {
  const [ada, tokens] = [await world.member(1000n), [] as string[]];
  for (const amount of [100n, 200n, 400n]) {
    const { wallet } = await world.member();
    const { token } = await world.run(ada.wallet.lock(amount, (await wallet.overview()).address));
    if (amount === 100n) await world.run(wallet.receive(token!));
    else tokens.push(token!);
  }
  return { ada, tokens };
}

async function restored(world: Simulation, backup: string): Promise<Device> {
  const heir = await world.device(backup);
  await world.run(heir.wallet.resume());
  return heir;
}

async function tokensOf(device: Device): Promise<string[]> {
  return (await device.purse()).operations.flatMap(({ token }) => token ?? []);
}
