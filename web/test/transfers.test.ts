// Transfers between accounts at the reserve, beside other calls that draw on the same accounts.

import assert from "node:assert/strict";
import { test } from "node:test";
import { AccountText, cashedOut, paidOut } from "../core/index.ts";
import { Simulation, SOUND, type Device } from "./simulation.ts";

/** A member with one payout account for each amount. */
async function withPayouts(world: Simulation, ...amounts: bigint[]): Promise<Device> {
  const member = await world.member(amounts.reduce((sum, it) => sum + it));
  for (const amount of amounts) await world.run(member.wallet.redeem(amount));
  return member;
}

test("a transfer that another device has cut short says what it has paid", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await withPayouts(world, 50n, 30n, 24n), await world.member()];
  const [copy, to] = [await world.copyOf(ada), bo.wallet.account];
  let depositing: Promise<unknown> | undefined;
  ada.network = async (call) => {
    if (call.url === "reserve/transfers") await (depositing ??= copy.wallet.deposit(25n));
    return SOUND(call);
  };
  const first = await world.run(ada.wallet.transfer(to, 70n));
  assert.deepEqual([first.problem?.code, paidOut(first), cashedOut(first)], [723, 50n, 0n]);
  const rest = await world.run(ada.wallet.transfer(to, 70n - paidOut(first)));
  assert.deepEqual([paidOut(rest), world.mint.balance(AccountText.parse(to))], [20n, 70n]);
});

test("transfers and deposits at once never draw on the same money", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await withPayouts(world, 10n, 10n, 10n, 10n, 10n), await world.member()];
  const transfer = () => ada.wallet.transfer(bo.wallet.account, 10n);
  const calls = [transfer(), ada.wallet.deposit(10n), transfer(), transfer(), transfer()];
  const ends = await world.run(Promise.all(calls));
  assert.deepEqual(new Set(ends.map(({ progress }) => progress)), new Set(["done"]));
  assert.equal(await world.run(bo.wallet.reserveBalance()), 40n);
});
