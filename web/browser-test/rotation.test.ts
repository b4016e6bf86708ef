// Real guardians replace their keys three times, and then raise the fee, while wallets sleep.

import assert from "node:assert/strict";
import { test } from "node:test";
import { cashedOut, MemoryStore, Wallet } from "../core/index.ts";
import { NodeCrew } from "../core/node.ts";
import { cutOffAtItsRequest, LocalFederation, TIMEOUT_MS } from "./federation.ts";
import { launch, Phone, photograph } from "./phone.ts";

test("key rotation", async (suite) => {
  const mint = new LocalFederation();
  suite.after(() => mint.stop());
  const [browser] = await Promise.all([launch(), mint.start()]);
  suite.after(() => browser.close());
  const options = { patienceMs: TIMEOUT_MS, crew: new NodeCrew() };
  const open = async (store: MemoryStore) => (await Wallet.open(store, options))!;
  const member = async (store = new MemoryStore()) => {
    const wallet = await Wallet.join(store, mint.invite, options);
    await wallet.faucet(2000n);
    await wallet.deposit(1000n);
    return wallet;
  };
  const spendable = async (wallet: Wallet) => (await wallet.overview()).balance.spendable;

  const [store, copy] = [new MemoryStore(), new MemoryStore()];
  const [bo, sleeper, lost] = await Promise.all([
    Phone.member(browser, mint.walletUrl, "500"),
    member(),
    member(),
    member(store),
  ]);
  await mint.wallet("di", "join", mint.invite);
  const address = await bo.address();
  await bo.setOffline(true);
  const { token } = await sleeper.send(100n);
  const inFlight = [
    await (await cutOffAtItsRequest(store)).lock(5n, address),
    await (await cutOffAtItsRequest(store)).redeem(95n),
    await (await cutOffAtItsRequest(store)).deposit(200n),
    await (await cutOffAtItsRequest(store)).receive(token!),
  ];
  assert(inFlight.every(({ draft }) => draft));
  const purse = (await store.read())!;
  await copy.write(() => purse);
  for (let i = 0; i < 3; i++) await mint.rotate();
  const ada = await open(store);

  await suite.test("requests in flight end once, and a copy finds its payments made", async () => {
    for (const operation of inFlight) {
      const ended = await ada.finish(operation);
      assert.deepEqual([ended.progress, cashedOut(ended)], ["done", 0n]);
      if (operation.step !== "spending") continue;
      const { receipts } = await (await open(copy)).finish(operation);
      assert.deepEqual(receipts[0]?.fact, ended.receipts[0]!.fact);
    }
    assert.equal(await spendable(ada), 1200n);
  });

  await suite.test("old notes move into the active keyset", async () => {
    await ada.resume();
    const keysets = new Set((await store.read())!.notes.map(({ keyset }) => keyset));
    assert.deepEqual([[...keysets], await spendable(ada)], [[ada.mint.keysets.active], 1200n]);
  });

  await suite.test("a sleeper pays the command line, and another is paid offline", async () => {
    await mint.wallet("cy", "join", mint.invite);
    await mint.wallet("cy", "receive", (await sleeper.send(70n)).token!);
    assert.equal((await ada.receive(await mint.wallet("cy", "send", "70"))).status, "done");

    const { token } = await sleeper.lock(30n, address);
    await bo.receive(token!, /keys that the wallet has not heard of/);
    await photograph(bo.page, "update-needed");
    await bo.receive(await mint.wallet("cy", "mint-update"), /has the mint update/);
    await photograph(bo.page, "update-taken");
    await bo.page.reload();
    await bo.receive(token!, "Not final");

    const fresh = await ada.send(10n);
    await mint.walletReading(`${fresh.token} ${ada.mintUpdate()}`, "di", "receive", "--offline");
    await mint.wallet("di", "check");
    assert.equal((await ada.checkClaimed(fresh)).status, "done");

    const old = await bo.send("20");
    await bo.page.getByText("Mint update", { exact: true }).click();
    assert.equal(await bo.read("Mint update"), sleeper.mintUpdate());
    await photograph(bo.page, "update-shown");
    assert.equal((await ada.receive(old)).status, "done");
    await bo.setOffline(false);
    await bo.holds("510");
  });

  await suite.test("a new fee stops a payment in flight, and is paid by a restore", async () => {
    const had = await spendable(ada);
    const payment = await (await cutOffAtItsRequest(store)).redeem(95n);
    await mint.rotate("--note-fee", "2");
    assert.deepEqual([(await ada.finish(payment)).problem?.code, await spendable(ada)], [205, had]);
    const quote = await ada.quote("lock", 95n);
    await ada.lock(95n, address);
    assert.deepEqual([quote.fee > 0n, await spendable(ada)], [true, quote.spendable]);

    for (const wallet of [lost, ada]) {
      const words = await wallet.words();
      const heir = await Wallet.join(new MemoryStore(), mint.invite, { ...options, words });
      const { fee } = await heir.restore();
      assert.deepEqual([fee > 0n, await spendable(heir)], [true, (await spendable(wallet)) - fee]);
    }
  });

  assert.deepEqual(Phone.errors, []);
});
