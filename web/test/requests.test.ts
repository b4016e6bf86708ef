// Paying a request, in person and to a shop. See `docs/payments.md`.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { wordingOf } from "../app/outcomes.ts";
import { missing, verifyProof, Wallet, type Answer, type Wish } from "../core/index.ts";
import { OPERATIONS_AT_ONCE_MAX } from "../core/limits.ts";
import { ProofText, RequestText } from "../core/protocol/payments.ts";
import { TokenText } from "../core/protocol/text.ts";
import { json } from "./memory-mint.ts";
import { SILENCE, Simulation, SOUND, without, type Network } from "./simulation.ts";

const OFFLINE = without(/./);

test("a payee that waits is paid offline, and no copy of it is", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  const request = stall.wallet.request({ amount: 740n, memo: "Beans" });
  const [before, copy] = [await stall.purse(), await world.copyOf(stall)];
  const { token, proof } = await world.run(ada.wallet.pay(request));
  assert.equal(verifyProof(world.mint.federation, proof!).memo, "Beans");

  assert.equal(wordingOf(await copy.wallet.accept(token!, request)).badge, "Not final");
  const payment = await stall.wallet.accept(token!);
  assert.deepEqual([payment.status, wordingOf(payment).badge], ["pending", "Paid"]);
  // Its data is put back while it runs.
  await stall.disk.write(() => before);
  await assert.rejects(stall.wallet.accept(token!, request), { code: 718 });
});

test("a token for an earlier request does not pass for the one that is shown", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  const { token } = await world.run(ada.wallet.pay(stall.wallet.request({ amount: 7n })));
  const payment = await stall.wallet.accept(token!, stall.wallet.request({ amount: 700n }));
  assert.deepEqual([payment.asked!.amount, missing(payment)], [7n, 700n]);
});

for (const payer of ["online", "offline"])
  for (const screen of ["another request", "no request"])
    test(`an ${payer} payer's token counts for its request in a reopened wallet that shows ${screen}`, async (t) => {
      const world = new Simulation(t);
      const [ada, stall] = [await world.member(2000n), await world.member()];
      const [a, b] = ["A", "B"].map((memo) => stall.wallet.request({ amount: 740n, memo }));
      if (payer === "offline") ada.network = OFFLINE;
      const { token } = await world.run(ada.wallet.pay(a!));
      const { wallet } = await stall.start();
      const payment = await world.run(
        wallet.receive(token!, screen === "no request" ? undefined : b),
      );
      assert.deepEqual([payment.asked!.memo, wordingOf(payment).badge], ["A", "Paid"]);
      assert.equal((await wallet.paymentOf(a!))!.number, payment.number);
      assert.deepEqual(
        (await wallet.openRequests()).map(({ request }) => request),
        [b],
      );
      await wallet.dismissRequest(b!);
      assert.deepEqual(await wallet.openRequests(), []);
    });

test("money for a forgotten request is the payee's, from the words alone", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  await world.run(ada.wallet.pay(stall.wallet.request({ amount: 740n })));
  const heir = await world.device(await stall.wallet.words());
  await world.run(heir.wallet.resume());
  assert.equal(await heir.spendable(), 740n);
});

test("an offline payer's token is not final until its reissue, and what is missing is told", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(2000n), await world.member()];
  const request = stall.wallet.request({ amount: 740n });
  ada.network = OFFLINE;
  const whole = await stall.wallet.accept(
    (await world.run(ada.wallet.pay(request))).token!,
    request,
  );
  assert.equal(wordingOf(whole).badge, "Not final");
  assert.equal(wordingOf(await world.run(stall.wallet.finish(whole))).badge, "Paid");

  const { token } = await world.run(ada.wallet.send(704n));
  const short = await world.run(stall.wallet.receive(token!, request));
  assert.deepEqual([missing(short), wordingOf(short).badge], [36n, "36 missing"]);
});

test("a request is paid once, even by two tabs at once, and not when it is late or foreign", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  const request = stall.wallet.request({ amount: 100n });
  const tabs = [ada.wallet, await ada.newTab()];
  const outcomes = await world.run(Promise.allSettled(tabs.map((tab) => tab.pay(request))));
  const codes = outcomes.flatMap((it) => (it.status === "rejected" ? it.reason.code : []));
  assert.deepEqual(codes, [731]);
  await world.run(ada.wallet.send(1n));
  await assert.rejects((await ada.start()).wallet.pay(request), { code: 731 });

  const brief = stall.wallet.request({ amount: 100n, expires: new Date(Date.now() + 1000) });
  await world.pass(2000);
  await assert.rejects(ada.wallet.pay(brief), { code: 730 });
  await assert.rejects(ada.wallet.pay(/hmrequest1\w+/.exec(VECTORS)![0]), { code: 714 });
  assert.equal(await ada.spendable(), 899n);
});

test("a wish that no request can hold is refused, with its cause", async (t) => {
  const { wallet } = await new Simulation(t).member();
  for (const [wish, code] of [
    [{ amount: 5 }, 711],
    [{ memo: "a\nb" }, 733],
    [{ id: "x".repeat(65) }, 733],
    [{ expires: 900 }, 733],
    [{ expires: new Date(NaN) }, 733],
    [{ deliverTo: "shop.example" }, 733],
    [{ deliverTo: "http://shop.example/pay" }, 728],
  ] as const)
    assert.throws(() => wallet.request({ amount: 5n, ...wish } as Wish), { code });
});

test("a proof shows nothing for another request, or with too few notes", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  const { proof } = await world.run(ada.wallet.pay(stall.wallet.request({ amount: 6n })));
  const { request, evidence } = ProofText.parse(proof!);
  assert(evidence.kind === "locked");
  const four = evidence.value[1]!;
  for (const [forged, code] of [
    [{ request: RequestText.parse(stall.wallet.request({ amount: 6n })), evidence }, 734],
    [
      {
        request,
        evidence: { ...evidence, value: [{ ...four, keyset: four.keyset.replace(/./g, "9") }] },
      },
      734,
    ],
    [{ request, evidence: { ...evidence, value: [four] } }, 734],
    [{ request, evidence: { ...evidence, value: [four, four] } }, 734],
  ] as const)
    assert.throws(() => verifyProof(world.mint.federation, ProofText.format(forged as never)), {
      code,
    });
});

test("a shop is paid once, though its answers are lost and both sides restart", async (t) => {
  const { world, ada, shop, order, viaShop } = await shopping(t);
  const request = order();
  ada.network = (call) => viaShop(call).then((it) => (call.url === PAY ? SILENCE : it));
  const waiting = await world.run(ada.wallet.pay(request));
  assert.deepEqual([waiting.progress, await shop.spendable()], ["pending", 100n]);
  await assert.rejects(ada.wallet.pay(request), { code: 731 });

  await Promise.all([ada.start(), shop.start(), world.pass(LIFE_MS)]);
  ada.network = viaShop;
  await world.run(ada.wallet.resume());
  const { progress, proof } = await ada.wallet.finish(waiting);
  assert.deepEqual([progress, verifyProof(world.mint.federation, proof!).id], ["done", "A-1"]);
  assert.deepEqual([await ada.spendable(), await shop.spendable()], [900n, 100n]);
});

test("of two payers at once one pays, and the other gets its money back", async (t) => {
  const { world, ada, shop, order, viaShop } = await shopping(t);
  const [bo, request] = [await world.member(1000n), order()];
  bo.network = viaShop;
  const payments = await world.run(Promise.all([ada, bo].map(({ wallet }) => wallet.pay(request))));
  const outcomes = payments.map(({ progress, refusal }) => `${progress} ${refusal}`);
  assert.deepEqual(outcomes.sort(), ["done undefined", "failed late"]);
  const balances = await Promise.all([ada, bo, shop].map((it) => it.spendable()));
  assert.deepEqual([balances[0]! + balances[1]!, balances[2]], [1900n, 100n]);
});

test("a shop's refusal with another HTTP status than 200 is no answer", async (t) => {
  const { world, ada, order } = await shopping(t);
  const usual = ada.options();
  const accepting: typeof fetch = async (url, options) =>
    url === SHOP ? new Response('{"status":"late"}', { status: 202 }) : usual.fetch!(url, options);
  const wallet = (await Wallet.open(ada.disk, { ...usual, fetch: accepting }))!;
  const { progress, refusal } = await world.run(wallet.pay(order()));
  assert.deepEqual([progress, refusal], ["pending", undefined]);
});

test("a shop takes a rush in turns, and what needs no turn is answered meanwhile", async (t) => {
  const { world, ada, shop } = await shopping(t);
  const sales = [];
  for (let i = 0; i < 2 * OPERATIONS_AT_ONCE_MAX + 2; i++) {
    const { token } = await world.run(ada.wallet.send(1n));
    sales.push({ request: shop.wallet.request({ amount: 1n, deliverTo: SHOP }), token });
  }
  const say = async (sale: unknown) => (await shop.wallet.takeDelivery(sale)).answer.status;
  const [first, ...rush] = sales;
  assert.equal(await world.run(say(first)), "paid");

  // A turn that ends in an error is passed on too.
  const { write } = shop;
  shop.write = () => Promise.reject(new Error("the disk is full"));
  await world.run(Promise.all(rush.map((it) => assert.rejects(say(it)))));
  shop.write = write;

  let answer = () => {};
  const answering = new Promise<void>((resolve) => (answer = resolve));
  shop.network = (call) => answering.then(() => SOUND(call));
  const answers = Promise.all([...rush, ...rush].map((it) => say(it)));
  await world.pass(1000);
  assert.equal(await world.run(say(first)), "paid");
  const pending = (await shop.purse()).operations.filter((it) => it.status === "pending");
  assert.equal(pending.length, OPERATIONS_AT_ONCE_MAX);
  answer();
  assert.deepEqual(new Set(await world.run(answers)), new Set(["paid"]));
  assert.equal(await shop.spendable(), BigInt(sales.length));
});

test("a token that came in time is not late for having waited, and nor is its repeat", async (t) => {
  const { world, ada, shop } = await shopping(t);
  const [sales, expires] = [[] as object[], new Date(Date.now() + 40_000)];
  for (let i = 0; i < 2 * OPERATIONS_AT_ONCE_MAX; i++) {
    const { token } = await world.run(ada.wallet.send(1n));
    sales.push({ request: shop.wallet.request({ amount: 1n, expires, deliverTo: SHOP }), token });
  }
  let answer = () => {};
  const answering = new Promise<void>((resolve) => (answer = resolve));
  shop.network = (call) =>
    call.url.endsWith("/submit") ? answering.then(() => SOUND(call)) : SOUND(call);
  const deliverToNewProcess = async () => {
    const till = (await Wallet.open(shop.disk, { ...shop.options(), patienceMs: 120_000 }))!;
    return Promise.all(sales.map(async (it) => (await till.takeDelivery(it)).answer.status));
  };
  const firsts = deliverToNewProcess();
  await world.pass(41_000);
  const repeats = deliverToNewProcess();
  await world.pass(1000);
  answer();
  const answers = await world.run(Promise.all([firsts, repeats]));
  assert.deepEqual(new Set(answers.flat()), new Set(["paid"]));
  assert.equal(await shop.spendable(), BigInt(sales.length));
});

test("a shop touches no token that it refuses, and the order stays open", async (t) => {
  const { world, ada, shop, order } = await shopping(t);
  const request = order();
  const say = async (token: unknown, asked: unknown = request, isOpen = true) => {
    const delivery = shop.wallet.takeDelivery({ request: asked, token }, () => isOpen);
    return (await world.run(delivery)).answer.status;
  };
  const send = async (amount: bigint) => (await world.run(ada.wallet.send(amount))).token!;
  const [little, much, right, partly] = [
    await send(99n),
    await send(101n),
    await send(100n),
    await send(100n),
  ];
  const { federation, notes } = TokenText.parse(partly);
  await world.run(
    (await world.member()).wallet.receive(
      TokenText.format({ federation, notes: notes.slice(0, 1) }),
    ),
  );
  const spent = world.mint.spent.size;

  assert.equal(await say(little), "too_little");
  assert.equal(await say(much), "too_much");
  assert.equal(await say(partly), "spent");
  assert.equal(await say(partly), "spent");
  assert.equal(await say(right, request, false), "late");
  assert.equal(await say(TokenText.format({ federation: "11".repeat(32), notes })), "other_mint");
  assert.equal(await say(7), "invalid");
  assert.equal(await say(right, ada.wallet.request({ amount: 100n, deliverTo: SHOP })), "invalid");
  assert.equal(await say(right, shop.wallet.request({ amount: 100n })), "invalid");
  assert.deepEqual([world.mint.spent.size, await shop.spendable()], [spent, 0n]);

  assert.deepEqual(await Promise.all([say(right), say(right)]), ["paid", "paid"]);
  assert.equal(await say(right, order()), "spent");
  assert.equal(await shop.spendable(), 100n);
});

test("a shop signs nothing while the mint is silent", async (t) => {
  const { world, ada, shop, order } = await shopping(t);
  shop.network = OFFLINE;
  const waiting = await world.run(ada.wallet.pay(order()));
  await world.run(ada.wallet.resume());
  assert.equal((await ada.wallet.finish(waiting)).progress, "pending");
  shop.network = SOUND;
  await world.run(ada.wallet.resume());
  await world.run(ada.wallet.resume());
  assert.equal((await ada.wallet.finish(waiting)).progress, "done");
});

test("a payer loses nothing to a shop that refuses, lies or talks nonsense", async (t) => {
  const { world, ada, order } = await shopping(t);
  const request = order();
  const saying =
    (answer: unknown): Network =>
    async (call) =>
      call.url === PAY ? json(answer) : SOUND(call);
  ada.network = saying({ status: "late" } satisfies Answer);
  const refused = await world.run(ada.wallet.pay(request));
  assert.deepEqual([refused.progress, refused.status], ["failed", "takenBack"]);
  for (const answer of [{ status: "paid", signature: "00".repeat(64) }, { status: "ok" }, null]) {
    ada.network = saying(answer);
    const waiting = await world.run(ada.wallet.pay(request));
    assert.equal(waiting.progress, "pending");
    await world.run(ada.wallet.takeBack(waiting));
  }
  assert.equal(await ada.spendable(), 1000n);
});

for (const [taken, count] of [
  ["the token", Infinity],
  ["one note", 1],
] as const) {
  test(`a shop that takes ${taken} of an offline payer and then refuses is not paid again`, async (t) => {
    const { world, ada, shop, order } = await shopping(t);
    const request = order();
    ada.network = async (call) => {
      if (call.url !== PAY) return without(/notices/)(call);
      const { federation, notes } = TokenText.parse(call.body as string);
      await shop.wallet.receive(TokenText.format({ federation, notes: notes.slice(0, count) }));
      return json({ status: "spent" });
    };
    const payment = await world.run(ada.wallet.pay(request));
    assert.deepEqual([payment.progress, wordingOf(payment).title], ["inDoubt", "May be paid"]);
    await assert.rejects(world.run(ada.wallet.pay(request)), { code: 731 });
  });
}

const [PAY, SHOP] = ["shop/pay", "https://shop/pay"];
const LIFE_MS = 120_000;
const VECTORS = readFileSync("../docs/payments.md", "utf8").split("short request")[1]!;

/** Ada has 1,000, and reaches a shop whose orders cost 100. */
async function shopping(t: TestContext) {
  const world = new Simulation(t);
  const [ada, shop] = [await world.member(1000n), await world.member()];
  const viaShop: Network = async (call) => {
    if (call.url !== PAY) return SOUND(call);
    return json((await shop.wallet.takeDelivery(JSON.parse(call.body as string))).answer);
  };
  ada.network = viaShop;
  const order = () => {
    const expires = new Date(Date.now() + LIFE_MS);
    return shop.wallet.request({ amount: 100n, id: "A-1", expires, deliverTo: SHOP });
  };
  return { world, ada, shop, order, viaShop };
}
