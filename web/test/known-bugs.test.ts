// Bugs that are open. Each test ends with what should hold, and passes only while that does not.

import assert from "node:assert/strict";
import { test } from "node:test";
import { RootText } from "../core/protocol/fixed-tags.ts";
import { RequestText, signRequest } from "../core/protocol/payments.ts";
import { Secrets } from "../core/wallet/secrets.ts";
import { Simulation, UNANSWERED } from "./simulation.ts";
import { stillFails } from "./still-fails.ts";

test("known bug: the words do not restore a final payment that was never reissued", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(100n), await world.member()];
  const { token } = await world.run(ada.wallet.pay(stall.wallet.request({ amount: 16n })));
  assert.equal((await stall.wallet.accept(token!)).isFinal, true);
  const heir = await world.device(await stall.wallet.words());
  const { amount } = await world.run(heir.wallet.restore());
  await world.run(heir.wallet.recover(token!));
  assert.equal(await heir.spendable(), 16n);
  stillFails(() => assert.equal(amount, 16n));
});

test("known bug: a payee with no note keeps a second payment that comes between its two requests", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  const request = stall.wallet.request({ amount: 16n });
  const { token } = await world.run(ada.wallet.pay(request, undefined, false));
  stall.network = UNANSWERED;
  await world.run(stall.wallet.receive(token!));
  const heir = await world.device(await ada.wallet.words());
  await world.run(heir.wallet.resume());
  const again = await world.run(heir.wallet.pay(request)).catch((error) => error);
  stillFails(() => assert.equal(again.code, 731));
});

test("known bug: a payee that puts one address in two requests gets one root from a payer", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  const { terms } = RequestText.parse(stall.wallet.request({ amount: 16n }));
  const secrets = new Secrets(await stall.wallet.words(), world.mint.federation.id);
  const rootFor = async (id: string) => {
    const request = signRequest({ ...terms, id }, secrets.payee(terms.payee.salt));
    const { token } = await world.run(
      ada.wallet.pay(RequestText.format(request), undefined, false),
    );
    return RootText.parse(token!).root;
  };
  const [first, second] = [await rootFor("Monday"), await rootFor("Tuesday")];
  stillFails(() => assert.notEqual(first, second));
});
