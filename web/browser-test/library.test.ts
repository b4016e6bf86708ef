// The library in Node, as a shop would use it, at a mint that asks a fee.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { InviteText, MemoryStore, Wallet, type Purse, type Store } from "../core/index.ts";
import { decodeJson } from "../core/protocol/borsh.ts";
import { Federation, FederationFile } from "../core/protocol/federation.ts";
import { LocalFederation, TIMEOUT_MS, until } from "./federation.ts";

const mint = new LocalFederation();
const patiently = { patienceMs: TIMEOUT_MS };

describe("the library", () => {
  before(() => mint.start("--note-fee", "2"));
  after(() => mint.stop());

  test("every unit is in a wallet, at the reserve, or a fee in the history", async () => {
    const [ada, shop] = [await member(3000n), await member()];
    assert.equal((await shop.receive((await ada.send(777n)).token!)).status, "done");
    const locked = await ada.lock(333n, (await shop.overview()).address);
    assert.equal((await shop.receive(locked.token!)).amount, 333n);
    assert.equal((await ada.takeBack(await ada.send(50n))).status, "takenBack");
    assert.equal((await ada.redeem(101n)).status, "done");
    assert.equal(await heldOrPaidInFees(shop), 777n + 333n);
    assert.equal(await heldOrPaidInFees(ada), 3000n - 777n - 333n - 101n);
    await assert.rejects(ada.send(3000n), { code: 712 });
    await assert.rejects(ada.deposit(4n), { code: 711 });
    assert.equal((await ada.deposit(5000n)).problem?.code, 602);
  });

  test("a crash before or after any write loses nothing", async () => {
    for (const isWritten of [false, true]) {
      const store = new MemoryStore();
      const wallet = await Wallet.join(store, mint.invite, patiently);
      await wallet.faucet(1000n);
      let deposited = 0n;
      for (let writes = 0, hasCrashed = true; hasCrashed; writes++) {
        hasCrashed = await crashes(store, writes, isWritten, (doomed) => doomed.deposit(20n));
        await wallet.resume();
        deposited = 1000n - (await wallet.reserveBalance());
        assert.equal(await heldOrPaidInFees(wallet), deposited);
      }
      assert(deposited >= 60n);
    }
  });

  test("a crash in taking a locked token or in restoring neither loses nor doubles it", async () => {
    const payer = await member(1000n);
    for (let [crash, hasCrashed] = [0, true]; hasCrashed; crash++) {
      const [writes, isWritten] = [crash >> 1, crash % 2 === 1];
      const dies = (store: Store, work: (wallet: Wallet) => Promise<unknown>) =>
        crashes(store, writes, isWritten, work);
      const [old, fresh] = [new MemoryStore(), new MemoryStore()];
      const till = await member(0n, old);
      const { token } = await payer.lock(16n, (await till.overview()).address);
      await dies(old, (wallet) => wallet.receive(token!));
      await (crash === 0
        ? till.accept(token!)
        : assert.rejects(till.accept(token!), { code: 715 }));
      await till.resume();
      assert.equal(await heldOrPaidInFees(till), 16n);

      const heir = await Wallet.join(fresh, mint.invite, {
        ...patiently,
        words: await till.words(),
      });
      hasCrashed = await dies(fresh, (wallet) => wallet.resume());
      await heir.resume();
      assert.equal(await heldOrPaidInFees(heir), (await till.overview()).balance.spendable);
    }
  });

  test("a gateway that damages every first answer only delays it", async () => {
    // The byte that is damaged lies in a blind signature, in a receipt, or in the fact attested.
    for (const place of [-1, 150, 10]) {
      const damaged = new Set<string>();
      const lying: typeof fetch = async (url, options) => {
        const response = await fetch(url, options);
        const path = new URL(String(url)).pathname;
        if (!["/submit", "/attest-deposit"].includes(path) || !response.ok || damaged.has(path))
          return response;
        damaged.add(path);
        const bytes = new Uint8Array(await response.arrayBuffer());
        bytes[(bytes.length + place) % bytes.length]! ^= 1;
        return new Response(bytes);
      };
      let submits = 0;
      const counting: typeof fetch = (url, options) => (
        (submits += +String(url).endsWith("/submit")),
        lying(url, options)
      );
      const wallet = await Wallet.join(new MemoryStore(), mint.invite, {
        ...patiently,
        fetch: counting,
      });
      await wallet.faucet(20n);
      assert.equal((await wallet.deposit(20n)).status, "done");
      assert(submits >= 2);
      assert.equal((await wallet.redeem(16n)).status, "done");
    }
  });

  test("of a token that is partly spent, the rest is kept", async () => {
    const store = new MemoryStore();
    const [ada, shop] = [await member(102n, store), await member()];
    const twin = await copyOf(store);
    const { token } = await ada.send(96n);
    await twin.redeem(64n);
    const { status, lost } = await shop.receive(token!);
    assert.deepEqual([status, lost, await heldOrPaidInFees(shop)], ["done", 64n, 32n]);
  });

  test("two devices on one seed lose nothing, and an old address takes no payment", async () => {
    const [payer, first] = [await member(500n), await member(102n)];
    const { token } = await payer.lock(64n, (await first.overview()).address);
    const second = await Wallet.join(new MemoryStore(), mint.invite, {
      ...patiently,
      words: await first.words(),
    });
    await second.resume();
    assert.equal(await heldOrPaidInFees(second), 96n);
    await assert.rejects(second.accept(token!), { code: 718 });
    assert.equal((await second.recover(token!)).status, "done");

    await assert.rejects(first.redeem(96n), { code: 712 });
    await first.faucet(20n);
    assert.equal(
      (await first.deposit(20n)).status,
      "done",
      "its tags were used by the other device",
    );
    const balances = async () =>
      (await first.overview()).balance.spendable + (await second.overview()).balance.spendable;
    const together = await balances();
    const { fee } = await first.restore();
    assert.equal((await first.overview()).balance.spendable + fee, together);
  });

  test("one token pays only one of the tills that share words", async () => {
    const [payer, first] = [await member(500n), await member()];
    const words = await first.words();
    const second = await Wallet.join(new MemoryStore(), mint.invite, { ...patiently, words });
    await second.resume();
    for (const [winner, loser] of [
      [first, second],
      [second, first],
    ] as const) {
      const { token } = await payer.send(18n);
      assert.equal((await winner.receive(token!)).status, "done");
      assert.equal((await loser.receive(token!)).problem?.code, 201);
    }

    // Each wallet must find what the other wrote, on whichever device.
    await mint.restore("heir", words);
    assert.match(await mint.wallet("heir", "balance"), /\b26\b/);
    assert.equal((await first.restore()).amount, 26n);
  });

  test("the words of the command line bring all of its money here", async () => {
    const cli = async (...command: string[]) =>
      JSON.parse(await mint.wallet("lost", "--json", ...command));
    const shop = await member(500n);
    await cli("join", mint.invite);
    await cli("faucet", "1000");
    await cli("deposit", "1000");
    await cli("receive", (await shop.send(100n)).token!);
    await cli("redeem", "33");
    const { address } = await shop.overview();
    const locked = await cli("lock", "48", "--to", address);
    await cli("send", "70");
    const [{ balance }, { words }] = [await cli("balance"), await cli("words")];

    const heir = await Wallet.join(new MemoryStore(), mint.invite, { ...patiently, words });
    await heir.restore([address]);
    assert.equal(await heldOrPaidInFees(heir), BigInt(balance.spendable) + 70n);
    const { token, fee } = (await heir.overview()).operations.find(({ kind }) => kind === "lock")!;
    assert.deepEqual([token, fee], [locked.token, BigInt(locked.operation.fee)]);
  });

  test("an invite cannot bring in keys of its own", async () => {
    const store = new MemoryStore();
    const shop = await member(0n, store);
    // The mint's id covers only its first keyset. With a second, a payer could sign its own notes.
    const file = await (await fetch(`${mint.node("gateway-0").url}/federation`)).json();
    const denominations = file.keysets[0].denominations.map(({ shares }: { shares: string[] }) => {
      return { mint: shares[0], shares };
    });
    const forged = JSON.stringify({
      ...file,
      keysets: [...file.keysets, { ...file.keysets[0], denominations }],
    });
    const { id, fingerprint } = new Federation(decodeJson(FederationFile, forged));
    assert.equal(id, shop.mint.id);
    const invite = InviteText.format({ fingerprint, gateways: ["https://thief"], guardians: [] });
    const joining = Wallet.join(store, invite, { fetch: async () => new Response(forged) });
    await assert.rejects(joining, { code: 702 });
    await Wallet.join(store, mint.invite, patiently);
  });

  test("a shop's own token pays it only if nobody has claimed that", async () => {
    const [shop, customer] = [await member(500n), await member()];
    const [claimed, unclaimed] = [await shop.send(18n), await shop.send(18n)];
    await customer.receive(claimed.token!);
    assert.equal((await shop.receive(claimed.token!)).problem?.code, 201);
    assert.equal((await shop.receive(unclaimed.token!)).status, "done");
    await assert.rejects(shop.receive(unclaimed.token!), { code: 715 });
    assert.equal(await heldOrPaidInFees(shop), 500n - 18n);
  });

  test("more notes than a request holds are redeemed whole, and never merged in vain", async () => {
    const store = new MemoryStore();
    const [shop, payee] = [await withManyNotes(store), (await (await member()).overview()).address];
    const spendable = async () => (await shop.overview()).balance.spendable;
    assert.equal(await spendable(), 1040n);

    for (const amount of [1040n, 1032n]) {
      await assert.rejects(shop.lock(amount, payee), { code: 712, message: /fee/ });
      assert.equal(await spendable(), 1040n);
    }
    const twin = await copyOf(store);
    const { status, fee, receipts } = await shop.redeem(1040n);
    assert.deepEqual([status, fee, receipts.length, await spendable()], ["done", 0n, 2, 0n]);
    await until(async () => (await shop.reserveBalance()) === 2000n - 130n * 4n);
    await assert.rejects(twin.redeem(1040n), { code: 712 });
  });

  test("only the last part of a redemption has change", async () => {
    const shop = await withManyNotes(new MemoryStore());
    const { status, fee, receipts } = await shop.redeem(1034n);
    const payouts = receipts.map(({ fact }) => fact.payout?.amount);
    assert.deepEqual([status, fee, payouts], ["done", 2n, [1024n, 10n]]);
    assert.equal((await shop.overview()).balance.spendable, 4n);
  });

  test("a redemption that loses a race between its parts says what was paid", async () => {
    const [store, other] = [new MemoryStore(), new MemoryStore()];
    await withManyNotes(store);
    const purse = (await store.read())!;
    await other.write(() => ({ ...purse, notes: purse.notes.slice(0, 1) }));
    const twin = (await Wallet.open(other, patiently))!;
    let race: Promise<unknown> | undefined;
    const racing: typeof fetch = async (url, options) => {
      if (String(url).endsWith("/submit")) await (race ??= twin.redeem(8n));
      return fetch(url, options);
    };
    const shop = (await Wallet.open(store, { ...patiently, fetch: racing }))!;
    const { problem } = await shop.redeem(1040n);
    assert.equal(problem?.code, 723);
    assert.match(problem.message, /^Only 1024 of it is paid/);
    assert.equal((await shop.overview()).balance.spendable, 8n);
  });

  test("a payment whose change is not made does not promise to go on", async () => {
    const store = new MemoryStore();
    await member(68n, store);
    let isCut = false;
    const cutting: typeof fetch = (url, options) =>
      (isCut ||= String(url).endsWith("/submit")) ? Promise.reject() : fetch(url, options);
    const ada = await Wallet.open(store, { ...patiently, fetch: cutting, isOffline: () => isCut });
    await assert.rejects(ada!.send(5n), { code: 724 });
  });

  test("a token that is partly spent is not called untouched", async () => {
    const store = new MemoryStore();
    const ada = await member(102n, store);
    const [twin, payment] = [await copyOf(store), await ada.send(96n)];
    await twin.redeem(64n);
    const { status, seenSpent } = await ada.checkClaimed(payment);
    assert.deepEqual([status, seenSpent], ["unclaimed", 64n]);
  });

  test("no token is made that the fee would take all of", async () => {
    await assert.rejects((await member(500n)).send(2n), { code: 711 });
  });

  test("an address that is shown while a restore goes on stays good", async () => {
    const [payer, words] = [await member(102n), await (await member()).words()];
    const till = await Wallet.join(new MemoryStore(), mint.invite, { ...patiently, words });
    const { token } = await payer.lock(16n, (await till.overview()).address);
    await till.resume();
    assert.equal((await till.accept(token!)).kind, "receiveLocked");
  });

  test("a restore claims a deposit that was cut short, and finds a lost locked token", async () => {
    const store = new MemoryStore();
    const [ada, shop] = [await member(102n, store), await member()];
    const { address } = await shop.overview();
    const { token } = await ada.lock(16n, address);
    await ada.faucet(36n);
    const { spendable } = (await ada.overview()).balance;
    let isCut = false;
    const cutting: typeof fetch = (url, options) =>
      (isCut ||= String(url).endsWith("/attest-deposit")) ? Promise.reject() : fetch(url, options);
    const doomed = await Wallet.open(store, {
      ...patiently,
      fetch: cutting,
      isOffline: () => isCut,
    });
    assert.equal((await doomed!.deposit(36n)).step, "transferring");

    const again = await Wallet.join(new MemoryStore(), mint.invite, {
      ...patiently,
      words: await ada.words(),
    });
    await again.restore([address]);
    assert.equal(await heldOrPaidInFees(again), spendable + 36n);
    const locks = (await again.overview()).operations.filter(({ kind }) => kind === "lock");
    assert.deepEqual(
      locks.map((it) => it.token),
      [token],
    );
  });
});

async function member(deposit = 0n, store: Store = new MemoryStore()): Promise<Wallet> {
  const wallet = await Wallet.join(store, mint.invite, patiently);
  if (deposit > 0n) {
    await wallet.faucet(deposit);
    await wallet.deposit(deposit);
  }
  return wallet;
}

/** It holds 1,040 in more notes than a request takes, since each deposit buys one note of 8. */
async function withManyNotes(store: Store): Promise<Wallet> {
  const wallet = await member(0n, store);
  await wallet.faucet(2000n);
  for (let round = 0; round < 13; round++)
    await Promise.all(Array.from({ length: 10 }, () => wallet.deposit(12n)));
  return wallet;
}

async function copyOf(store: Store): Promise<Wallet> {
  const [copy, purse] = [new MemoryStore(), await store.read()];
  await copy.write(() => purse!);
  return (await Wallet.open(copy, patiently))!;
}

async function heldOrPaidInFees(wallet: Wallet): Promise<bigint> {
  const { balance, operations } = await wallet.overview();
  // The fee of a lock that a restore has found was paid by the earlier device.
  const own = operations.filter(({ kind, known }) => !(kind === "lock" && known));
  return own.reduce((sum, { fee }) => sum + fee, balance.spendable);
}

const CRASH = new Error("the power is cut");

/** Lets `writes` through, and fails the next and all after it. Returns whether the work got that far. */
async function crashes(
  store: Store,
  writes: number,
  isWritten: boolean,
  work: (wallet: Wallet) => Promise<unknown>,
): Promise<boolean> {
  const crashing: Store = {
    read: () => store.read(),
    async write(change: (purse: Purse | undefined) => Purse) {
      const left = writes--;
      if (left > 0 || (left === 0 && isWritten)) await store.write(change);
      if (left <= 0) throw CRASH;
    },
  };
  await work((await Wallet.open(crashing, patiently))!).catch((error) =>
    assert.equal(error, CRASH),
  );
  return writes < 0;
}
