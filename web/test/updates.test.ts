// Mint updates at a mint whose amendments no longer fit one text.

import assert from "node:assert/strict";
import { test } from "node:test";
import { UpdateText } from "../core/protocol/text.ts";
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

test("the updates that the screens give help a payee who lacks more links than fit one text", async (t) => {
  const world = new Simulation(t);
  world.mint.rotate();
  const { wallet } = await world.member(100n);
  const { chain } = wallet.mint;
  chain.splice(1, 0, ...Array.from({ length: 60 }, () => chain[1]!));
  const parts = wallet.mintUpdates();
  assert(parts.length > 1 && parts.every((it) => it.length < 2 ** 20));
  assert.deepEqual(
    parts.flatMap((it) => UpdateText.parse(it)),
    chain.map(({ link }) => link),
  );
  assert.equal(parts.at(-1), wallet.mintUpdate());
});
