import assert from "node:assert/strict";
import { test } from "node:test";
import { takingsOf } from "../app/books.ts";
import { fails } from "./known-bug.ts";
import { Simulation } from "./simulation.ts";

test("a token that a member locks to her own address is no sale", async (t) => {
  const world = new Simulation(t);
  const { wallet } = await world.member(100n);
  const { token } = await world.run(wallet.lock(40n, (await wallet.overview()).address));
  await world.run(wallet.receive(token!));
  const takings = [...takingsOf(await wallet.history()).values()];
  await fails(1327, "she has taken 40", () =>
    assert.deepEqual(takings, [], `she has taken ${takings.join()}`),
  )(t);
});
