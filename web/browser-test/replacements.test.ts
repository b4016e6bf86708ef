// Four guardians grow to seven, every founder is replaced, and the first day's money is still good in both wallets.

import assert from "node:assert/strict";
import { test } from "node:test";
import { MemoryStore, signersOf, Wallet } from "../core/index.ts";
import { NodeCrew } from "../core/node.ts";
import { cutOffAtItsRequest, LocalFederation, TIMEOUT_MS } from "./federation.ts";

test("a mint outlives its founders", async (suite) => {
  const mint = new LocalFederation();
  suite.after(() => mint.stop());
  await mint.start();
  const options = { patienceMs: TIMEOUT_MS, crew: new NodeCrew() };
  const member = async (store = new MemoryStore()) => {
    const wallet = await Wallet.join(store, mint.invite, options);
    await wallet.faucet(2000n);
    return { wallet, deposit: await wallet.deposit(1000n) };
  };
  const spendable = async (wallet: Wallet) => (await wallet.overview()).balance.spendable;

  const store = new MemoryStore();
  const [{ wallet: sleeper, deposit }, lost, alsoLost] = await Promise.all([
    member(),
    member(),
    member(),
    member(store),
  ]);
  const token = async (amount: bigint) => (await sleeper.send(amount)).token!;
  const [forWeb, forCommandLine] = [await token(100n), await token(50n)];
  await mint.wallet("cy", "join", mint.invite);
  const inFlight = await (await cutOffAtItsRequest(store)).deposit(200n);
  assert(inFlight.draft);

  const founders = sleeper.mint.guardians.map(({ name }) => name);
  for (let count = founders.length; count < 7; count++) await mint.admit();
  for (const [founder, name] of founders.entries()) await mint.admit({ founder, name });
  const ada = (await Wallet.open(store, options))!;

  await suite.test("a deposit that the founders have attested is claimed", async () => {
    assert.equal((await ada.finish(inFlight)).status, "done");
    assert.equal(await spendable(ada), 1200n);
  });

  await suite.test("old notes are spent once, in both wallets", async () => {
    const received = await ada.receive(forWeb);
    assert.equal(received.status, "done");
    assert(signersOf(ada.mint, received.receipts[0]!).every((it) => it.startsWith("Newcomer")));
    await assert.rejects(mint.wallet("cy", "receive", forWeb), /spent|taken|claimed/);
    await mint.wallet("cy", "receive", forCommandLine);
    assert.equal((await ada.receive(forCommandLine)).problem?.code, 201);
    assert.equal((await sleeper.redeem(300n)).status, "done");
    assert(signersOf(sleeper.mint, deposit.receipts[0]!).every((it) => founders.includes(it)));
  });

  await suite.test(
    "the first invite restores a wallet of the first day, in both wallets",
    async () => {
      const words = await lost.wallet.words();
      const heir = await Wallet.join(new MemoryStore(), mint.invite, { ...options, words });
      await heir.restore();
      assert.equal(await spendable(heir), 1000n);
      await mint.restore("heir", await alsoLost.wallet.words());
      assert.equal((await ada.receive(await mint.wallet("heir", "send", "1000"))).status, "done");
    },
  );
});
