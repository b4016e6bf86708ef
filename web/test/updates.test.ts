// Mint updates at a mint whose amendments no longer fit one text.

import assert from "node:assert/strict";
import { test } from "node:test";
import { UpdateText } from "../core/protocol/text.ts";
import { fails } from "./known-bug.ts";
import { Simulation } from "./simulation.ts";

test("a mint update fits what wallets read, and has the newest keys unless it is asked for others", async (t) => {
  const world = new Simulation(t);
  world.mint.rotate();
  const { wallet } = await world.member(100n);
  const { chain } = wallet.mint;
  const [first, last] = [chain[0]!.link, chain.at(-1)!.link];
  // Only their sizes matter here.
  chain.splice(1, 0, ...Array.from({ length: 60 }, () => chain[1]!));
  const [newest, oldest] = [wallet.mintUpdate()!, wallet.mintUpdate({ after: 0 })!];
  assert(Math.max(newest.length, oldest.length) < 2 ** 20);
  assert.deepEqual([UpdateText.parse(oldest)[0], UpdateText.parse(newest).at(-1)], [first, last]);
});

test("the update that the screens give helps a payee who lacks more links than fit one text", async (t) => {
  const world = new Simulation(t);
  world.mint.rotate();
  const { wallet } = await world.member(100n);
  const { chain } = wallet.mint;
  chain.splice(1, 0, ...Array.from({ length: 60 }, () => chain[1]!));
  const [given] = UpdateText.parse(wallet.mintUpdate()!);
  const check = () => assert.deepEqual(given, chain[0]!.link, "it lacks the first link");
  await fails(1132, "lacks the first link", check)(t);
});
