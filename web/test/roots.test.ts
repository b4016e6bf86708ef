// A payer's root is its own for each request, whatever the payee puts in that.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { RootText } from "../core/protocol/fixed-tags.ts";
import { RequestText, signRequest } from "../core/protocol/payments.ts";
import { Secrets } from "../core/wallet/seed.ts";
import { Simulation } from "./simulation.ts";

async function twoRequestsWithOneAddress(t: TestContext) {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  const { terms } = RequestText.parse(stall.wallet.request({ amount: 16n }));
  const secrets = new Secrets(await stall.wallet.words(), world.mint.federation.id);
  const ask = (changes: object) =>
    RequestText.format(signRequest({ ...terms, ...changes }, secrets.payee(terms.payee.salt)));
  return { world, ada, ask };
}

test("a payee that puts one address in two requests gets two roots from a payer", async (t) => {
  const { world, ada, ask } = await twoRequestsWithOneAddress(t);
  const rootFor = async (id: string) =>
    RootText.parse((await world.run(ada.wallet.pay(ask({ id }), undefined, false))).token!).root;
  assert.notEqual(await rootFor("Monday"), await rootFor("Tuesday"));
});

test("the words find the locks for two requests with one address", async (t) => {
  const { world, ada, ask } = await twoRequestsWithOneAddress(t);
  const tokens = [];
  for (const amount of [16n, 17n])
    tokens.push((await world.run(ada.wallet.pay(ask({ amount })))).token);
  const heir = await world.device(await ada.wallet.words());
  await world.run(heir.wallet.restore());
  const locks = (await heir.wallet.history()).filter(({ kind }) => kind === "lock");
  assert.deepEqual(new Set(locks.map(({ token }) => token)), new Set(tokens));
});
