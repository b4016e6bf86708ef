// The payee's side of a request, through restores, second payers and a store that fails.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { hexToBytes } from "@noble/hashes/utils.js";
import { missing, Wallet, type Waiting } from "../core/index.ts";
import { PAGE_NOTICES, WAITING_REQUESTS_MAX } from "../core/limits.ts";
import { RequestText, signRequest } from "../core/protocol/payments.ts";
import { hash } from "../core/protocol/signing.ts";
import { TokenText } from "../core/protocol/text.ts";
import { newSalt } from "../core/wallet/store/purse.ts";
import { Secrets } from "../core/wallet/seed.ts";
import { Simulation, SOUND, without, type Device } from "./simulation.ts";

const deliverTo = "https://shop/pay";

test("a shop that is restored takes no second payment, and takes new orders", async (t) => {
  const { world, shop, order, token, say } = await shopping(t);
  const [request, backup] = [order(shop), await world.copyOf(shop)];
  assert.equal(await say(shop, request, await token()), "paid");

  const heir = await world.device(await shop.wallet.words());
  assert.equal(await say(heir, request, await token()), "late");
  await world.run(heir.wallet.resume());
  await world.run(backup.wallet.restore());
  for (const restored of [heir, backup]) {
    assert.equal(await say(restored, request, await token()), "late");
    const next = order(restored);
    assert.equal(await say(await restored.start(), next, await token()), "paid");
    assert.equal(await say(shop, next, await token()), "late");
  }
});

for (const noteFee of [0n, 2n])
  test(`a shop that has lost its store signs again, at a fee of ${noteFee}`, async (t) => {
    const { world, shop, order, token, say } = await shopping(t, noteFee);
    const [body, other] = [{ request: order(shop), token: await token() }, order(shop)];
    const { answer, terms } = await world.run(shop.wallet.takeDelivery(body));
    await world.run(shop.wallet.redeem(await shop.spendable()));
    const heir = await world.device(await shop.wallet.words());
    heir.network = without(/./);
    assert.equal(await say(heir, body.request, body.token), "pending");
    heir.network = SOUND;
    assert.equal(answer.status, "paid");
    assert.deepEqual(await world.run(heir.wallet.takeDelivery(body)), { answer, terms });
    assert.equal(await say(heir, other, body.token), "spent");
    assert.equal(await say(heir, order(heir), body.token), "spent");
  });

test("one delivery pays only one of two exact copies of a shop", async (t) => {
  const { world, shop, order, token, say } = await shopping(t);
  const [request, paid, twin] = [order(shop), await token(), await world.copyOf(shop)];
  await Promise.all([shop, twin].map((it) => say(it, request, paid)));
  assert.equal((await shop.spendable()) + (await twin.spendable()), 100n);
});

test("what a shop has signed for stays paid through a restore of its own store", async (t) => {
  const { world, shop, order, token, say } = await shopping(t);
  const [request, paid] = [order(shop), await token()];
  await say(shop, request, paid);
  await world.run(shop.wallet.restore());
  assert.equal(await say(shop, request, paid), "paid");
});

test("a request of an earlier release is taken by the first device alone", async (t) => {
  const { world, shop, token, say } = await shopping(t);
  const request = await unmarked(world, shop, 100n);
  assert.equal(await say(shop, request, await token()), "paid");
  const heir = await world.device(await shop.wallet.words());
  await world.run(heir.wallet.resume());
  assert.equal(await say(heir, request, await token()), "late");
});

test("a restored shop refuses a request of an earlier release, and the token pays a new one", async (t) => {
  const { world, shop, order, token, say } = await shopping(t);
  await world.run(shop.wallet.restore());
  const paid = await token();
  assert.equal(await say(shop, await unmarked(world, shop, 100n), paid), "late");
  assert.equal(await say(shop, order(shop), paid), "paid");
});

test("a restored shop signs again for a payment that a closed keyset paid out", async (t) => {
  const { world, shop, order, token, say } = await shopping(t);
  const [request, paid, other] = [order(shop), await token(), await token()];
  world.mint.isClosed = true;
  assert.equal(await say(shop, request, paid), "paid");
  const heir = await world.device(await shop.wallet.words());
  await world.run(heir.wallet.resume());
  assert.deepEqual(
    [await say(heir, request, paid), await say(heir, request, other)],
    ["paid", "late"],
  );
  assert.equal(await world.run(heir.wallet.reserveBalance()), 100n);
});

test("a restored shop says that it cannot know of a token that an earlier release took", async (t) => {
  const { world, shop, order, token, say } = await shopping(t);
  const [request, paid] = [await unmarked(world, shop, 100n), await token()];
  // That release's reissue had no mark, as this has none.
  await world.run(shop.wallet.receive(paid));
  const heir = await world.device(await shop.wallet.words());
  await world.run(heir.wallet.resume());
  assert.equal(await say(heir, order(shop), paid), "spent");
  assert.equal(await say(heir, request, paid), "unknown");
  heir.network = without(/./);
  assert.equal(await say(heir, request, paid), "pending");
});

test("a shop refuses no token that its copy may have signed for", async (t) => {
  const { world, shop, order, token, say } = await shopping(t);
  const [request, paid] = [order(shop), await token()];
  let backup!: Device;
  shop.write = async (change) => {
    await shop.disk.write(change);
    if ((await shop.purse()).operations.length > 0) backup ??= await world.copyOf(shop);
  };
  assert.equal(await say(shop, request, paid), "paid");
  await world.run(backup.wallet.restore());
  assert.equal(await say(backup, request, paid), "paid");
});

test("a request that the fee would eat gets an answer", async (t) => {
  const { world, shop, token, say } = await shopping(t, 2n);
  const { federation, notes } = TokenText.parse(await token(6n));
  const two = TokenText.format({ federation, notes: notes.filter((it) => it.denomination === 1) });
  assert.equal(await say(shop, await unmarked(world, shop, 2n), two), "too_little");
});

test("a wallet that knows of a restore elsewhere waits only for its later requests", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member(10n)];
  const paid = async () =>
    (await world.run(ada.wallet.pay(stall.wallet.request({ amount: 50n })))).token!;
  const [before, tab] = [await paid(), await stall.newTab()];
  const heir = await world.device(await stall.wallet.words());
  await world.run(heir.wallet.resume());
  await world.run(heir.wallet.recover(before));
  await world.run(tab.checkOvertaken());
  const after = await paid();
  await assert.rejects(stall.wallet.accept(before), { code: 718 });
  assert((await stall.wallet.accept(after)).isFinal);
});

test("so does one that holds nothing, on whichever page the notice is, and each time", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  for (const strangers of [0, PAGE_NOTICES]) {
    const { token } = await world.run(ada.wallet.pay(stall.wallet.request({ amount: 50n })));
    for (let i = 0; i < strangers; i++)
      world.mint.notices.push({ id: newSalt(), mac: newSalt().slice(16) });
    const heir = await world.device(await stall.wallet.words());
    await world.run(heir.wallet.resume());
    await world.run(heir.wallet.recover(token!));
    await world.run(stall.wallet.checkOvertaken());
    await assert.rejects(stall.wallet.accept(token!), { code: 718 });
  }
});

test("a shop takes its next order after another process has restored its store", async (t) => {
  const { world, shop, order, token, say } = await shopping(t);
  await world.run((await shop.newTab()).restore());
  await world.run(shop.wallet.resume());
  assert.equal(await say(shop, order(shop), await token()), "paid");
});

test("a request of release 1de76c81 is taken until the next restore, and what it took stays paid", async (t) => {
  const { world, shop, token, say } = await shopping(t);
  const { words, salt } = await shop.purse();
  const secrets = new Secrets(words, world.mint.federation.id);
  const [first, second] = ["01", "02"].map((byte) => {
    const nonce = byte.repeat(8);
    const mark = (of: string) =>
      hash("wallet/request-mark", hexToBytes(secrets.account() + nonce + of)).slice(0, 8);
    return requestWith(secrets, nonce + mark("") + mark(salt), 100n);
  });
  const paid = await token();
  assert.equal(await say(shop, first!, paid), "paid");
  const heir = await world.device(words);
  assert.equal(await say(heir, first!, paid), "paid");
  assert.equal(await say(heir, second!, await token()), "late");
});

test("each of two payers of one request has paid, once", async (t) => {
  const world = new Simulation(t);
  const [payers, stall] = [
    [await world.member(99n), await world.member(99n)],
    await world.member(),
  ];
  const request = stall.wallet.request({ amount: 74n });
  for (const { wallet } of payers) {
    const { token } = await world.run(wallet.pay(request));
    const twice = await Promise.allSettled([1, 2].map(() => stall.wallet.accept(token!)));
    const outcomes = twice.map((it) => ("value" in it ? it.value.isFinal : it.reason.code));
    assert.deepEqual(outcomes, [true, 715]);
  }
  await world.run(stall.wallet.resume());
  assert.equal(await stall.spendable(), 148n);
});

test("paid requests do not crowd out one that is open", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(99n), await world.member()];
  const waiting: Waiting = new Map();
  const till = (await Wallet.open(stall.disk, { ...stall.options(), waiting }))!;
  const { token } = await world.run(ada.wallet.pay(till.request({ amount: 74n })));
  while (waiting.size < WAITING_REQUESTS_MAX)
    waiting.set(newSalt(), { request: "", overtaken: 0, taken: ["00"] });
  till.request({ amount: 1n });
  assert.equal(waiting.size, WAITING_REQUESTS_MAX);
  assert((await till.accept(token!)).isFinal);
});

test("an awaited token outlasts a store that fails, and waits for no network", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(99n), await world.member()];
  const request = stall.wallet.request({ amount: 74n });
  const { token } = await world.run(ada.wallet.pay(request));
  const { write } = stall;
  stall.write = () => Promise.reject(new Error("the disk is full"));
  await assert.rejects(stall.wallet.accept(token!, request), /full/);
  Object.assign(stall, { write, network: without(/./) });
  stall.wallet.resume().catch(() => {});
  assert((await stall.wallet.accept(token!, request)).isFinal);
});

test("a token that is locked to the present address pays the request that is shown", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(99n), await world.member()];
  const { token } = await world.run(ada.wallet.lock(74n, (await stall.wallet.overview()).address));
  const paid = await world.run(stall.wallet.receive(token!, stall.wallet.request({ amount: 74n })));
  assert.deepEqual([paid.status, missing(paid)], ["done", 0n]);
});

test("a payer makes the kind of token that was agreed, or none", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  const request = stall.wallet.request({ amount: 74n });
  ada.network = without(/./);
  await assert.rejects(world.run(ada.wallet.pay(request, undefined, true)), { code: 721 });
  ada.network = SOUND;
  assert.equal((await world.run(ada.wallet.pay(request, undefined, false))).kind, "send");
});

async function shopping(t: TestContext, noteFee = 0n) {
  const world = new Simulation(t, { noteFee });
  const [ada, shop] = [await world.member(10_000n), await world.member()];
  return {
    world,
    shop,
    order: ({ wallet }: Device) => wallet.request({ amount: 100n, deliverTo }),
    token: async (amount = 100n) => (await world.run(ada.wallet.send(amount))).token!,
    say: async ({ wallet }: Device, request: string, token: string) =>
      (await world.run(wallet.takeDelivery({ request, token }))).answer.status,
  };
}

/** A request whose salt is all random. */
async function unmarked(world: Simulation, shop: Device, amount: bigint): Promise<string> {
  const secrets = new Secrets(await shop.wallet.words(), world.mint.federation.id);
  return requestWith(secrets, newSalt(), amount);
}

function requestWith(secrets: Secrets, salt: string, amount: bigint): string {
  const payee = secrets.address(salt);
  const terms = { payee, amount, id: "", memo: "", expiresS: null, deliverTo };
  return RequestText.format(signRequest(terms, secrets.payee(payee.salt)));
}
