// A request is paid once, and what the wallet says of a token is what became of it.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { wordingOf } from "../app/outcomes.ts";
import { verifyProof, worth } from "../core/index.ts";
import { TIMEOUT_MS } from "../core/limits.ts";
import { decode } from "../core/protocol/borsh.ts";
import { agreedRoot, ChequeText, RootText, tagSecretOf } from "../core/protocol/fixed-tags.ts";
import { tokenId } from "../core/protocol/payments.ts";
import { Request } from "../core/protocol/request.ts";
import { publicKey } from "../core/protocol/signing.ts";
import { TokenText } from "../core/protocol/text.ts";
import { bodyIn, memoOf } from "../core/wallet/operations/pointers.ts";
import { Secrets } from "../core/wallet/seed.ts";
import { json } from "./memory-mint.ts";
import { SILENCE, Simulation, SOUND, without, type Call, type Network } from "./simulation.ts";

for (const isClaimed of [false, true])
  for (const how of ["words", "a restored backup", "a backup"] as const)
    test(`${how}: a request whose lock is ${isClaimed ? "" : "un"}claimed is not paid again`, async (t) => {
      const world = new Simulation(t);
      const [ada, stall] = [await world.member(5000n), await world.member()];
      const [backup, request] = [await world.copyOf(ada), stall.wallet.request({ amount: 1250n })];
      const { token } = await world.run(ada.wallet.pay(request));
      if (isClaimed) await world.run(stall.wallet.receive(token!));

      const heir = how === "words" ? await world.device(await ada.wallet.words()) : backup;
      for (let times = 0; times < 2 && how !== "a backup"; times++)
        await world.run(heir.wallet.restore());
      await assert.rejects(world.run(heir.wallet.pay(request)), { code: 731 });
      const locks = (await heir.wallet.history()).filter(({ kind }) => kind === "lock");
      assert.deepEqual(
        locks.map((it) => [it.amount, it.token]),
        [[1250n, isClaimed ? undefined : token]],
      );
      await world.run(heir.wallet.restore());
      const other = await world.run(heir.wallet.pay(stall.wallet.request({ amount: 1250n })));
      assert.deepEqual([other.progress, await heir.spendable()], ["done", 2500n]);
    });

for (const [kind, call] of [
  ["cheque", "takeBack"],
  ["cheque", "receive"],
  ["token", "receive"],
]) {
  test(`a ${kind} that another tab gets back by ${call} has failed, and can be made again`, async (t) => {
    const { world, ada, shop, request, viaShop } = await shopping(t);
    // A wallet that gets no answer from the mint makes a token.
    ada.network = without(kind === "token" ? /shop|notices/ : /shop/);
    const paying = ada.wallet.pay(request);
    await world.pass(kind === "token" ? TIMEOUT_MS + 1000 : 1000);
    const [tab, payment] = [await ada.newTab(), (await ada.purse()).operations.at(-1)!];
    const back = call === "receive" ? tab.receive(payment.token!) : tab.takeBack(payment);
    assert.equal((await world.run(back)).progress, "done");
    assert.equal((await world.run(paying)).progress, "failed");
    assert.equal((await ada.wallet.finish(payment)).progress, "failed");
    ada.network = viaShop;
    assert.equal((await world.run(ada.wallet.pay(request))).progress, "done");
    assert.deepEqual([await ada.spendable(), await shop.spendable()], [900n, 100n]);
  });
}

test("a backup that is slow to learn what its original has paid does not pay meanwhile", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(5000n), await world.member()];
  const [backup, request] = [await world.copyOf(ada), stall.wallet.request({ amount: 16n })];
  await world.run(ada.wallet.pay(request));
  backup.network = without(/collect/);
  await assert.rejects(world.run(backup.wallet.pay(request)), { code: 721 });
});

test("a token that is being taken back is not delivered", async (t) => {
  const { world, ada, shop, request, viaShop } = await shopping(t);
  ada.network = without(/shop/);
  const payment = await world.run(ada.wallet.pay(request));
  ada.network = (call) => (call.url.endsWith("/submit") ? SILENCE : viaShop(call));
  assert.equal((await world.run(ada.wallet.takeBack(payment))).progress, "pending");
  await world.run(ada.wallet.resume());
  assert.equal(await shop.spendable(), 0n);
});

test("an own token is returned only as far as the mint says so", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  for (const [count, status] of [
    [Infinity, "done"],
    [1, "returned"],
  ] as const) {
    const request = stall.wallet.request({ amount: 100n });
    await world.run(ada.wallet.resume());
    ada.network = without(/./);
    const payment = await world.run(ada.wallet.pay(request));
    const { federation, notes } = TokenText.parse(payment.token!);
    const taken = TokenText.format({ federation, notes: notes.slice(0, count) });
    await world.run(stall.wallet.receive(taken));
    await ada.wallet.accept(payment.token!);
    assert.equal((await world.run(ada.wallet.finish(payment))).status, "pending");
    await assert.rejects(ada.wallet.pay(request), { code: 731 });
    ada.network = SOUND;
    assert.equal((await world.run(ada.wallet.finish(payment))).status, status);
    await assert.rejects(ada.wallet.pay(request), { code: 731 });
  }
  const changes = (await ada.wallet.history()).map((it) => wordingOf(it).change);
  assert.equal(
    changes.reduce((sum, it) => sum + it),
    await ada.spendable(),
  );
});

for (const how of ["a check", "a take-back", "receiving it", "a restore elsewhere"])
  test(`a shop's token that is found spent by ${how} still gets its proof`, async (t) => {
    const { world, ada, request, viaShop } = await shopping(t);
    const isLost = ({ url }: Call) =>
      url === PAY || (how === "receiving it" && url.endsWith("notices"));
    ada.network = (call) => viaShop(call).then((it) => (isLost(call) ? SILENCE : it));
    const payment = await world.run(ada.wallet.pay(request));
    ada.network = without(/shop/);
    if (how === "a check") await world.run(ada.wallet.checkClaimed(payment));
    else if (how === "a take-back") await world.run(ada.wallet.takeBack(payment));
    else if (how === "receiving it") await world.run(ada.wallet.receive(payment.token!));
    else await world.run((await world.device(await ada.wallet.words())).wallet.resume());
    await world.run(ada.wallet.checkOvertaken());
    ada.network = viaShop;
    await world.run(ada.wallet.resume());
    const { progress, proof } = await ada.wallet.finish(payment);
    assert.deepEqual([progress, verifyProof(world.mint.federation, proof!).amount], ["done", 100n]);
  });

test("no shop gets a token that is too long for it", async (t) => {
  const { world, ada, shop, viaShop } = await shopping(t, 1n);
  await world.run(ada.wallet.redeem(await ada.spendable()));
  await world.run(ada.wallet.faucet(2000n));
  for (let count = 0; count < 140; count++) await world.run(ada.wallet.deposit(10n));
  const order = (amount: bigint) => shop.wallet.request({ amount, deliverTo: `https://${PAY}` });
  await assert.rejects(ada.wallet.quoteRequest(order(1120n)), { code: 712 });
  await assert.rejects(world.run(ada.wallet.pay(order(1120n))), { code: 712 });
  ada.network = without(/./);
  await assert.rejects(world.run(ada.wallet.pay(order(1080n))), { code: 713, message: /too many/ });
  assert.equal(await ada.spendable(), 1120n);
  ada.network = viaShop;
  assert.equal((await world.run(ada.wallet.pay(order(1080n)))).progress, "done");
});

test("a final token that is shown again is not called unfinished", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  const { token } = await world.run(ada.wallet.pay(stall.wallet.request({ amount: 100n })));
  await stall.wallet.accept(token!);
  await assert.rejects(stall.wallet.accept(token!), { code: 715, message: /as a final payment/ });
});

test("a token that would be refused gets no quote, unless the mint is silent", async (t) => {
  const world = new Simulation(t, { noteFee: 1n });
  const [ada, bo, cy] = [await world.member(1000n), await world.member(), await world.member()];
  const { token } = await world.run(ada.wallet.send(100n));
  assert.equal((await world.run(bo.wallet.checkToken(token!))).amount, 100n);
  await world.run(bo.wallet.receive(token!));
  await assert.rejects(world.run(bo.wallet.checkToken(token!)), { code: 715 });
  for (const { wallet } of [ada, cy])
    await assert.rejects(world.run(wallet.checkToken(token!)), { code: 201 });
  cy.network = without(/./);
  assert.equal((await world.run(cy.wallet.checkToken(token!))).amount, 100n);
});

const PAY = "shop/pay";

async function shopping(t: TestContext, noteFee = 0n) {
  const world = new Simulation(t, { noteFee });
  const [ada, shop] = [await world.member(1000n), await world.member()];
  const viaShop: Network = async (call) => {
    if (call.url !== PAY) return SOUND(call);
    return json((await shop.wallet.takeDelivery(JSON.parse(call.body as string))).answer);
  };
  const request = shop.wallet.request({ amount: 100n, deliverTo: `https://${PAY}` });
  return { world, ada, shop, request, viaShop };
}

for (const other of ["a restore", "a copy"])
  test(`a wallet that has met ${other} pays only the requests that are due`, async (t) => {
    const world = new Simulation(t);
    const [ada, stall] = [await world.member(1000n), await world.member()];
    const twin = await (other === "a copy"
      ? world.copyOf(ada)
      : world.device(await ada.wallet.words()));
    await world.run(twin.wallet.resume());
    const [paid, due] = [100n, 50n].map((amount) => stall.wallet.request({ amount }));
    await world.run(twin.wallet.pay(paid!));
    await world.run(ada.wallet.faucet(500n).then(() => ada.wallet.deposit(500n)));
    await assert.rejects(world.run(ada.wallet.pay(paid!)), { code: 731 });
    assert.equal((await world.run(ada.wallet.pay(due!))).progress, "done");
  });

for (const then of ["nothing", "an offer", "a restore", "a restore that is overtaken"])
  test(`an overtaken wallet pays a request once after ${then}`, async (t) => {
    const world = new Simulation(t, { noteFee: 1n });
    const [ada, stall] = [await world.member(5000n), await world.member()];
    const twin = await world.device(await ada.wallet.words());
    await world.run(twin.wallet.restore());
    if (then !== "nothing")
      await world.run(ada.wallet.restore([], then === "an offer" ? 0n : undefined));
    if (then === "a restore that is overtaken") await world.run(twin.wallet.restore());
    await world.run(ada.wallet.checkOvertaken());
    const request = stall.wallet.request({ amount: 100n });
    const payer = then === "a restore" ? ada : twin;
    assert.equal((await world.run(payer.wallet.pay(request))).progress, "done");
    await world.run(ada.wallet.faucet(500n).then(() => ada.wallet.deposit(500n)));
    await assert.rejects(world.run(ada.wallet.pay(request)), { code: 731 });
  });

test("a wallet whose notes were spent in another series, with no notice, does not pay again", async (t) => {
  const world = new Simulation(t, { noteFee: 1n });
  const [ada, stall] = [await world.member(5000n), await world.member()];
  const [twin, request] = [await world.copyOf(ada), stall.wallet.request({ amount: 4000n })];
  await world.run(twin.wallet.restore([], 0n));
  await world.run(twin.wallet.pay(request));
  assert.equal((await world.run(ada.wallet.redeem(4000n))).progress, "failed");
  await world.run(ada.wallet.faucet(5000n).then(() => ada.wallet.deposit(5000n)));
  await assert.rejects(world.run(ada.wallet.pay(request)), { code: 731 });
});

for (const since of ["nothing", "another sale", "the order's end"])
  for (const place of [0, 1])
    test(`a shop's backup calls its original's sale ${place} paid, after ${since}`, async (t) => {
      const { world, ada, shop } = await shopping(t);
      const [backup, sales] = [await world.copyOf(shop), [] as object[]];
      for (const { wallet } of since === "another sale" ? [shop, shop, backup] : [shop, shop]) {
        const request = wallet.request({ amount: 100n, deliverTo: `https://${PAY}` });
        sales.push({ request, token: (await world.run(ada.wallet.send(100n))).token });
        assert.equal((await world.run(wallet.takeDelivery(sales.at(-1)))).answer.status, "paid");
      }
      const again = backup.wallet.takeDelivery(sales[place], () => since !== "the order's end");
      assert.equal((await world.run(again)).answer.status, "paid");
    });

for (const gapMs of [100, 300])
  test(`a shop's backup calls all of its original's sales paid, when they come ${gapMs} ms apart`, async (t) => {
    const { world, ada, shop } = await shopping(t);
    const [backup, sales] = [await world.copyOf(shop), [] as object[]];
    while (sales.length < 12) {
      const request = shop.wallet.request({ amount: 8n, deliverTo: `https://${PAY}` });
      sales.unshift({ request, token: (await world.run(ada.wallet.send(8n))).token });
      await world.run(shop.wallet.takeDelivery(sales[0]));
    }
    const after = (ms: number) => new Promise((end) => setTimeout(end, ms));
    backup.network = (call) => after(100 + world.below(400)).then(call.deliver);
    const deliveries = sales.map((it, i) =>
      after(i * gapMs).then(() => backup.wallet.takeDelivery(it)),
    );
    const said = (await world.run(Promise.all(deliveries))).map(({ answer }) => answer.status);
    assert.deepEqual(new Set(said), new Set(["paid"]));
  });

test("a shop's backup calls a sale paid, after a refusal of its own notes has passed that tag", async (t) => {
  const world = new Simulation(t);
  const [ada, shop] = [await world.member(100n), await world.member(100n)];
  const request = shop.wallet.request({ amount: 8n, deliverTo: `https://${PAY}` });
  const [backup, { token }] = [await world.copyOf(shop), await world.run(ada.wallet.send(8n))];
  await world.run(shop.wallet.takeDelivery({ request, token }));
  await world.run(shop.wallet.redeem(108n));
  await assert.rejects(world.run(backup.wallet.send(50n)), { code: 712 });
  const { answer } = await world.run(backup.wallet.takeDelivery({ request, token }));
  assert.equal(answer.status, "paid");
});

test("a request that was paid offline is not paid again after a restore", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member()];
  const request = stall.wallet.request({ amount: 16n });
  ada.network = without(/./);
  await world.run(stall.wallet.receive((await world.run(ada.wallet.pay(request))).token!));
  const heir = await world.device(await ada.wallet.words());
  await world.run(heir.wallet.resume());
  const again = await world.run(heir.wallet.pay(request)).catch((error) => error);
  assert.equal(again.code, 731);
});

test("a lock that is ordered after another device has paid is refused", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(), await world.member()];
  const heir = await world.device(await ada.wallet.words());
  await world.run(heir.wallet.restore());
  for (const { wallet } of [heir, ada])
    await world.run(wallet.faucet(500n).then(() => wallet.deposit(500n)));
  const request = stall.wallet.request({ amount: 16n });
  let submits = 0;
  ada.network = (call) => (call.url.endsWith("/submit") && submits++ > 0 ? SILENCE : SOUND(call));
  const late = await world.run(ada.wallet.pay(request));
  assert.equal((await world.run(heir.wallet.pay(request))).progress, "done");
  ada.network = SOUND;
  const { progress } = await world.run(ada.wallet.finish(late));
  assert.equal(progress, "failed");
});

test("a shop that takes a payment and denies it leaves the payer a proof", async (t) => {
  const world = new Simulation(t);
  const [ada, shop] = [await world.member(100n), await world.member()];
  ada.network = async (call) => {
    if (call.url !== "shop/pay") return SOUND(call);
    await shop.wallet.takeDelivery(JSON.parse(call.body as string));
    return json({ status: "spent" });
  };
  const request = shop.wallet.request({ amount: 16n, deliverTo: "https://shop/pay" });
  const { progress, proof } = await world.run(ada.wallet.pay(request));
  assert.equal(progress, "done");
  assert.equal(verifyProof(world.mint.federation, proof!).amount, 16n);
});

test("a shop's backup calls a sale paid, whatever its original has refused", async (t) => {
  const world = new Simulation(t);
  const [ada, shop] = [await world.member(1000n), await world.member()];
  const [backup, sales] = [await world.copyOf(shop), [] as object[]];
  for (const status of ["spent", "spent", "spent", "paid"]) {
    const payment = await world.run(ada.wallet.send(16n));
    if (status === "spent") await world.run(ada.wallet.takeBack(payment));
    const request = shop.wallet.request({ amount: 16n, deliverTo: "https://shop/pay" });
    sales.push({ request, token: payment.token });
    assert.equal((await world.run(shop.wallet.takeDelivery(sales.at(-1)))).answer.status, status);
  }
  const { answer } = await world.run(backup.wallet.takeDelivery(sales.at(-1)));
  assert.equal(answer.status, "paid");
});

for (const isBack of [true, false])
  test(`a shop that says late just before its own cashing gets the money ${isBack ? "at once" : "later"}`, async (t) => {
    const { world, ada, shop, request } = await shopping(t);
    const image = await world.copyOf(shop);
    const cashing = new Promise<Call>((resolve) => {
      shop.network = (call) =>
        call.url.endsWith("/submit") ? (resolve(call), SILENCE) : SOUND(call);
    });
    const viaImage: Network = async (call) => {
      if (call.url !== PAY) return SOUND(call);
      return json((await image.wallet.takeDelivery(JSON.parse(call.body as string))).answer);
    };
    ada.network = async (call) => {
      if (call.url !== PAY) return SOUND(call);
      void shop.wallet.takeDelivery(JSON.parse(call.body as string));
      const inFlight = await cashing;
      shop.lose();
      inFlight.deliver();
      ada.network = isBack ? viaImage : without(/shop/);
      return json({ status: "late" });
    };
    const payment = await world.run(ada.wallet.pay(request));
    assert.deepEqual([payment.progress, !!payment.proof], ["done", true]);
    if (!isBack) {
      await ada.start();
      ada.network = viaImage;
      await world.run(ada.wallet.resume());
    }
    assert.deepEqual([await ada.spendable(), await image.spendable()], [900n, 100n]);
  });

test("a cheque's memo gives its shop the root", async (t) => {
  const { world, ada, shop, request, viaShop } = await shopping(t);
  let text = "";
  ada.network = (call) => {
    if (call.url === PAY) text = JSON.parse(call.body as string).token;
    return viaShop(call);
  };
  await world.run(ada.wallet.pay(request));
  const { payee, memo, root } = ChequeText.parse(text);
  const secret = new Secrets(await shop.wallet.words(), payee.federation).payee(payee.salt);
  const body = bodyIn(Secrets.ofSlot(payee), memo);
  assert.deepEqual([body?.salt, body && agreedRoot(secret, body.key)], [payee.salt, root]);
});

test("a payer asks about a shop's tag only once it is too late, and then knows its original's cheque", async (t) => {
  const { world, ada, shop, request, viaShop } = await shopping(t);
  const [twin, calls] = [await world.copyOf(ada), [] as string[]];
  ada.network = (call) => (calls.push(call.url), viaShop(call));
  assert.equal((await world.run(ada.wallet.pay(request))).progress, "done");
  assert.doesNotMatch(calls.join(), /find|recall/);
  twin.network = viaShop;
  await world.run(twin.wallet.faucet(500n).then(() => twin.wallet.deposit(500n)));
  await assert.rejects(world.run(twin.wallet.pay(request)), { code: 731 });
  assert.equal(await shop.spendable(), 100n);
});

for (const stamp of ["this token's", "another"])
  test(`a payer that files a memo with ${stamp} stamp under the tag has not paid by that`, async (t) => {
    const world = new Simulation(t);
    const [ada, stall] = [await world.member(1000n), await world.member(100n)];
    const request = stall.wallet.request({ amount: 16n });
    const { token, notes } = await world.run(ada.wallet.pay(request, undefined, false));
    const secrets = new Secrets(await stall.wallet.words(), world.mint.federation.id);
    const key = publicKey(tagSecretOf(RootText.parse(token!).root));
    const salt = secrets.stamp(key, tokenId(stamp === "another" ? [] : notes));
    world.mint.records.set(key, [...world.mint.records.values()][0]!);
    world.mint.memos.set(key, memoOf(secrets, salt, { salt, key }));
    assert.equal((await world.run(stall.wallet.receive(token!))).status, "done");
    assert.equal(await stall.spendable(), 116n);
  });

test("the claim of an empty payee is known by its output, also at a fee", async (t) => {
  const world = new Simulation(t, { noteFee: 1n });
  const [ada, stall] = [await world.member(1000n), await world.member()];
  const [twin, request] = [await world.copyOf(ada), stall.wallet.request({ amount: 19n })];
  await world.run(twin.wallet.faucet(500n).then(() => twin.wallet.deposit(500n)));
  const tokens = [];
  for (const { wallet } of [ada, twin])
    tokens.push((await world.run(wallet.pay(request, undefined, false))).token!);
  const quote = await stall.wallet.quoteToken(tokens[0]!);
  assert((await world.run(stall.wallet.receive(tokens[0]!))).fee <= quote.fee);
  assert.equal((await world.run(stall.wallet.receive(tokens[1]!))).problem?.code, 731);
});

test("nor has one that turns the payee's claim into a payout to itself", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(1000n), await world.member(100n)];
  const request = stall.wallet.request({ amount: 17n });
  const { token } = await world.run(ada.wallet.pay(request, undefined, false));
  const tag = publicKey(tagSecretOf(RootText.parse(token!).root));
  stall.network = async (call) => {
    const claim = call.url.endsWith("/submit") && decode(Request, call.body as Uint8Array);
    if (claim && claim.terms.tag === tag && !world.mint.records.has(tag)) {
      const outputs = claim.terms.outputs.slice(0, 1);
      const payout = { account: "77".repeat(32), amount: 17n - worth(outputs) };
      world.mint.answer(
        call.url,
        Request.write({ ...claim, terms: { ...claim.terms, outputs, payout } }),
      );
    }
    return SOUND(call);
  };
  const { status, problem } = await world.run(stall.wallet.receive(token!));
  assert.deepEqual([status, problem?.code], ["failed", 201]);
});

test("what is left of a partly spent token keeps its payer from paying the request again", async (t) => {
  const world = new Simulation(t);
  const [ada, stall] = [await world.member(3n), await world.member()];
  const [image, rich] = [await world.copyOf(ada), await world.member(100n)];
  const request = stall.wallet.request({ amount: 3n });
  ada.network = image.network = without(/./);
  const { token } = await world.run(ada.wallet.pay(request));
  await world.run(rich.wallet.receive((await world.run(image.wallet.send(1n))).token!));
  image.network = SOUND;
  const payment = await world.run(stall.wallet.receive(token!));
  assert(payment.lost > 0n && payment.lost < 3n);
  await world.run(image.wallet.receive((await world.run(rich.wallet.send(50n))).token!));
  await assert.rejects(world.run(image.wallet.pay(request)), { code: 731 });
});
