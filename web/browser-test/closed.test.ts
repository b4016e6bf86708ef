// A mint that went back to a disk image together with its reserve and every other witness, so that its keyset is overdrawn.

import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { cpSync, linkSync } from "node:fs";
import { createServer } from "node:net";
import { basename, join } from "node:path";
import { after, test } from "node:test";
import { cashedOut, MemoryStore, Wallet } from "../core/index.ts";
import { LocalFederation, TIMEOUT_MS, until } from "./federation.ts";

const mint = new LocalFederation();
after(() => mint.stop());

test("at a closed keyset a member keeps the notes, hears why, and can redeem", async () => {
  const member = async (amount: bigint) => {
    const wallet = await Wallet.join(new MemoryStore(), mint.invite, { patienceMs: TIMEOUT_MS });
    await wallet.faucet(amount + 5n);
    assert.equal((await wallet.deposit(amount)).status, "done");
    return wallet;
  };
  const spendable = async (wallet: Wallet) => (await wallet.overview()).balance.spendable;

  await mint.start("--first-port", String((await lockPorts()) + 1));
  await mint.restart("mint", () =>
    takeImage(join(mint.folder, "mint"), join(mint.folder, "backup")),
  );
  const [ada, forgotten] = [await member(100n), await member(1n << 30n)];
  const tooLarge = await forgotten.lock(1n << 29n, (await ada.overview()).address);
  await mint.restart("backup");
  const [bo, cy] = [await member(70n), await member(8n)];
  const locked = await cy.lock(8n, (await bo.overview()).address);
  const request = cy.request({ amount: 3n, deliverTo: "https://shop.example/pay" });
  const sale = { request, token: (await (await member(3n)).send(3n)).token };

  // Each deposit brings at least 20 notes, and a request takes 128.
  const [each, till] = [(1n << 20n) - 1n, await member((1n << 20n) - 1n)];
  await till.faucet(6n * each);
  for (let count = 0; count < 6; count++) await till.deposit(each);

  assert.match((await ada.receive(tooLarge.token!)).problem!.message, /cannot redeem a part/);
  assert.equal((await till.redeem(7n * each)).receipts.length, 2);
  assert.equal(await spendable(till), 0n);

  assert.equal((await ada.redeem(100n)).problem?.code, 204);
  assert.equal((await ada.lock(1n, (await bo.overview()).address)).problem?.code, 203);
  await ada.resume();
  assert.equal(await spendable(ada), 100n);

  assert.equal(cashedOut((await cy.takeDelivery(sale)).operation!), 3n);
  assert.equal(cashedOut(await bo.receive(locked.token!)), 8n);
  assert.equal(cashedOut(await bo.deposit(5n)), 5n);
  assert.equal(cashedOut(await bo.receive((await ada.send(10n)).token!)), 10n);
  assert.equal((await bo.redeem(60n)).status, "done");
  await until(async () => (await bo.reserveBalance()) === 83n);
  assert.equal((await bo.redeem(10n)).problem?.code, 204);
  assert.equal(await spendable(bo), 10n);

  const options = { patienceMs: TIMEOUT_MS, words: await cy.words() };
  const heir = await Wallet.join(new MemoryStore(), mint.invite, options);
  await heir.resume();
  assert.equal((await heir.takeDelivery(sale)).answer.status, "paid");
});

/** A copy whose anchors are the very same files, so that no server can tell it from the original. */
function takeImage(original: string, image: string): void {
  const filter = (from: string, to: string) => {
    const isAnchor = basename(from).startsWith("anchor-");
    if (isAnchor) linkSync(from, to);
    return !isAnchor;
  };
  cpSync(original, image, { recursive: true, filter });
}

/** Locks one of the blocks of `crates/devnet/src/ports.rs`, so that no other test takes it during a restart. */
async function lockPorts(): Promise<number> {
  for (;;) {
    const first = 128 * randomInt(80, 187);
    const lock = createServer().listen(first, "127.0.0.1").unref();
    if (await once(lock, "listening").catch(() => false)) return first;
  }
}
