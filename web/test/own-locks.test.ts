import assert from "node:assert/strict";
import { test } from "node:test";
import { takingsOf } from "../app/books.ts";
import { Simulation } from "./simulation.ts";

test("a token that a member locks to her own address is no sale", async (t) => {
  const world = new Simulation(t);
  const [{ wallet }, customer] = [await world.member(200n), await world.member(100n)];
  const { address } = await wallet.overview();
  for (const payer of [wallet, customer.wallet, wallet]) {
    const { token } = await world.run(payer.lock(40n, address));
    await world.run(wallet.receive(token!));
  }
  assert.deepEqual([...takingsOf(await wallet.history()).values()], [40n]);
});
