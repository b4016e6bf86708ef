// After a restore, the balance is money that only this wallet can spend.

import assert from "node:assert/strict";
import { test } from "node:test";
import { isWorthShowing, wordingOf } from "../app/outcomes.ts";
import type { Purse } from "../core/index.ts";
import { decode } from "../core/protocol/borsh.ts";
import { Statement } from "../core/protocol/statements.ts";
import { AccountText } from "../core/protocol/text.ts";
import { startOf } from "../core/wallet/operations/counters.ts";
import { overtakenInFlight, spentByCopy } from "./overtaking.ts";
import { SILENCE, Simulation, SOUND, UNANSWERED, without } from "./simulation.ts";
import type { Device } from "./simulation.ts";

test("a request that was in flight beside a restore elsewhere is counted once", async (t) => {
  const world = new Simulation(t);
  const [phone, , lost] = await overtakenInFlight(world);
  // The answer is lost once more, so the search ends before the request does.
  phone.network = (call) =>
    call.body instanceof Uint8Array && call.body.join() === lost ? SILENCE : SOUND(call);
  await world.run(phone.wallet.restore());
  phone.network = SOUND;
  await world.run(phone.wallet.resume());
  assert.equal(await phone.spendable(), 100n);
});

test("a request that is in flight beside the wallet's own restore has one line in the history", async (t) => {
  const world = new Simulation(t);
  const [phone, payer] = [await world.member(), await world.member(1000n)];
  phone.network = UNANSWERED;
  await world.run(phone.wallet.receive((await world.run(payer.wallet.send(100n))).token!));
  await world.run(phone.wallet.restore());
  phone.network = SOUND;
  await world.run(phone.wallet.resume());
  const changes = (await phone.purse()).operations.map((it) => wordingOf(it).change);
  assert.deepEqual([changes.filter(Boolean), await phone.spendable()], [[100n], 100n]);
});

test("a deposit that two restores claim with the same request is counted once", async (t) => {
  const world = new Simulation(t);
  const ada = await world.member();
  await world.run(ada.wallet.faucet(100n));
  ada.network = without(/attest/);
  await world.run(ada.wallet.deposit(100n));
  const words = await ada.wallet.words();
  const heirs = [await world.device(words), await world.device(words)];
  for (const heir of heirs) {
    heir.network = without(/attest/);
    await world.run(heir.wallet.resume());
    await heir.disk.write((purse) => ({ ...purse!, ...startOf(7) }));
    heir.network = SOUND;
  }
  for (const heir of heirs) await world.run(heir.wallet.resume());
  assert.deepEqual(await Promise.all(heirs.map((heir) => heir.spendable())), [100n, 0n]);
});

test("a backup that is restored shares no note with a token that it has forgotten", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await world.member(100n), await world.member()];
  const backup = await world.copyOf(ada);
  const { token } = await world.run(ada.wallet.send(60n));
  await world.run(backup.wallet.restore());
  assert.equal((await world.run(bo.wallet.receive(token!))).problem?.code, 201);
  assert.equal(await backup.spendable(), 100n);
});

test("nor while its search gets no answer", async (t) => {
  const world = new Simulation(t);
  const backup = await world.copyOf(await world.member(100n));
  backup.network = without(/find/);
  await world.run(backup.wallet.restore()).catch(() => {});
  await assert.rejects(world.run(backup.wallet.send(60n)), { code: 712 });
  backup.network = SOUND;
  await world.run(backup.wallet.resume());
  assert.equal(await backup.spendable(), 100n);
});

test("nor does a request that the backup has in flight", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await world.member(), await world.member()];
  await world.run(ada.wallet.faucet(100n));
  ada.network = UNANSWERED;
  await world.run(ada.wallet.deposit(100n));
  const backup = await world.copyOf(ada);
  ada.network = SOUND;
  await world.run(ada.wallet.resume());
  const { token } = await world.run(ada.wallet.send(60n));

  await world.run(backup.wallet.restore());
  assert.equal((await world.run(bo.wallet.receive(token!))).problem?.code, 201);
  assert.equal(await backup.spendable(), 100n);
});

test("a backup does not call a payment failed that the original has completed", async (t) => {
  const world = new Simulation(t);
  const [payer, shop] = [await world.member(100n), await world.member()];
  const { number } = await shop.wallet.accept((await world.run(payer.wallet.send(7n))).token!);
  const backup = await world.copyOf(shop);
  await world.run(shop.wallet.resume());
  await world.run(backup.wallet.restore());
  assert.equal(wordingOf((await backup.purse()).operations[number]!).badge, "Not known");
  assert.equal(await backup.spendable(), 7n);
});

for (const [winner, loser] of [
  ["original", "backup"],
  ["backup", "original"],
] as const)
  for (const kind of ["redeem", "lock"] as const)
    test(`the ${loser} does not call a ${kind} failed that the ${winner} has made`, async (t) => {
      const world = new Simulation(t);
      const [original, bo] = [await world.member(100n), await world.member()];
      const { address } = await bo.wallet.overview();
      // This takes the tags that the payment will ask for.
      const twin = await world.copyOf(original);
      for (const amount of [1n, 2n]) await world.run(twin.wallet.faucet(amount));
      for (const amount of [1n, 2n]) await world.run(twin.wallet.deposit(amount));
      // The page dies as soon as the payment is written down.
      const { wallet, disk } = original;
      original.write = (change) => disk.write(change).then(() => SILENCE);
      void (kind === "lock" ? wallet.lock(16n, address) : wallet.redeem(16n, bo.wallet.account));
      await world.pass(1000);
      original.write = (change) => disk.write(change);
      const devices = { original: await original.start(), backup: await world.copyOf(original) };

      // A page carries on as soon as it is opened, before anyone can press Restore.
      for (const name of [winner, loser]) await world.run(devices[name].wallet.resume());
      const shown = async (device: Device) =>
        wordingOf((await device.purse()).operations.find((it) => it.kind === kind)!);
      assert.equal((await shown(devices[winner])).change, -16n);
      assert.deepEqual(await shown(devices[loser]), await shown(devices[winner]));
      const payouts = [...world.mint.records.values()].filter((it) => it.acceptance.payout);
      assert.equal(payouts.length, kind === "redeem" ? 1 : 0);
    });

test("a restore does not count again what a copy has made of a pending payment", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(100n);
  const { wallet } = await world.copyOf(phone);
  await world.run(wallet.faucet(8n).then(() => wallet.deposit(8n)));
  phone.network = without(/submit/);
  const payment = await world.run(phone.wallet.redeem(10n));
  await world.run((await world.copyOf(phone)).wallet.finish(payment));
  await world.run(phone.wallet.restore());
  phone.network = SOUND;
  await world.run(phone.wallet.resume());
  const lines = (await phone.purse()).operations.map((it) => wordingOf(it).change);
  assert.deepEqual([lines.reduce((sum, it) => sum + it), await phone.spendable()], [98n, 98n]);
});

test("guardians that are behind do not make a payout fail that a copy has made", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(100n);
  const { wallet } = await world.copyOf(phone);
  await world.run(wallet.faucet(8n).then(() => wallet.deposit(8n)));
  phone.network = without(/submit/);
  const payment = await world.run(phone.wallet.redeem(10n));
  await world.run((await world.copyOf(phone)).wallet.finish(payment));

  phone.network = async ({ url, deliver }) => {
    const said = url.endsWith("/find") && decode(Statement, deliver());
    if (!said || said.kind !== "found") return deliver();
    const items = said.value.items.map(({ key }) => ({ key, answer: null }));
    return Statement.write({ kind: "found", value: { ...said.value, position: 1n, items } });
  };
  assert.equal((await world.run(phone.wallet.finish(payment))).status, "pending");
  phone.network = SOUND;
  assert.equal((await world.run(phone.wallet.finish(payment))).status, "done");
});

test("a gateway that backs a guardian's false position does not keep a payment from failing", async (t) => {
  const world = new Simulation(t);
  const phone = await spentByCopy(world);
  phone.network = async ({ url, deliver }) => {
    const said = url === "first/check" && decode(Statement, deliver());
    if (!said || said.kind !== "checked") return deliver();
    return Statement.write({ kind: "checked", value: { ...said.value, position: 2n ** 64n - 1n } });
  };
  const { status, problem } = await world.run(phone.wallet.redeem(10n));
  assert.deepEqual([status, problem?.code], ["failed", 201]);
});

test("guardians that never catch up with a busy mint do not keep a payment from failing", async (t) => {
  const world = new Simulation(t);
  const phone = await spentByCopy(world);
  // Each look at the tag is behind the check just before it, so only the lowest position can be reached.
  let position = 100n;
  phone.network = async ({ url, deliver }) => {
    const said = /check|find/.test(url) && decode(Statement, deliver());
    if (said && said.kind === "checked")
      return Statement.write({ ...said, value: { ...said.value, position: ++position } });
    if (said && said.kind === "found")
      return Statement.write({ ...said, value: { ...said.value, position: position - 1n } });
    return deliver();
  };
  const { status, problem } = await world.run(phone.wallet.redeem(10n));
  assert.deepEqual([status, problem?.code], ["failed", 201]);
});

test("copies agree on the first redemption to meet a closed keyset, and the next is made", async (t) => {
  const world = new Simulation(t);
  const [phone, shop] = [await world.member(100n), "77".repeat(32)];
  const redeem = () => world.run(phone.wallet.redeem(7n, AccountText.format(shop)));
  world.mint.isClosed = true;
  const purses: Purse[] = [];
  phone.network = async ({ url, deliver }) => {
    if (url.endsWith("/submit")) purses.push(await phone.purse());
    return deliver();
  };
  const { status } = await redeem();
  const backup = await world.copyOf(phone);
  await backup.disk.write(() => purses[0]!);
  await world.run(backup.wallet.resume());
  const inBackup = (await backup.purse()).operations.at(-1)!.status;
  assert.deepEqual([status, inBackup, world.mint.balance(shop)], ["failed", "failed", 0n]);
  assert.deepEqual([(await redeem()).status, world.mint.balance(shop)], ["done", 7n]);
});

test("a deposit that another device has claimed is not called failed", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member();
  await world.run(phone.wallet.faucet(20n));
  phone.network = without(/attest/);
  const { number } = await world.run(phone.wallet.deposit(20n));
  await world.run((await world.device(await phone.wallet.words())).wallet.resume());
  phone.network = SOUND;
  await world.run(phone.wallet.resume());
  assert.equal(wordingOf((await phone.purse()).operations[number]!).badge, "On another device");
});

test("the history shows all that a restore has had paid to the account", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(100n);
  phone.network = without(/submit/);
  await world.run(phone.wallet.redeem(10n));
  phone.network = SOUND;
  world.mint.isClosed = true;
  await world.run(phone.wallet.restore());
  const shown = (await phone.purse()).operations.filter(isWorthShowing);
  const sum = shown.reduce((sum, it) => sum + wordingOf(it).change, 0n);
  assert.deepEqual([sum, await phone.spendable()], [0n, 0n]);
});

test("a payment that an overdrawn mint does not let be taken back is not called failed", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(100n);
  const payment = await world.run(phone.wallet.send(30n));
  Object.assign(world.mint, { isClosed: true, left: 0n });
  const ended = await world.run(phone.wallet.takeBack(payment));
  assert.deepEqual([ended.problem?.code, wordingOf(ended).badge], [204, "Not taken back"]);
});

test("a token that an overdrawn mint does not let be received is said to pay still", async (t) => {
  const world = new Simulation(t);
  const [phone, payer] = [await world.member(100n), await world.member(100n)];
  const own = await world.run(phone.wallet.send(30n));
  const other = await world.run(payer.wallet.send(30n));
  Object.assign(world.mint, { isClosed: true, left: 0n });
  for (const { token } of [own, other]) {
    const ended = await world.run(phone.wallet.receive(token!));
    assert.equal(ended.problem?.code, 204);
    assert.match(wordingOf(ended).explanation, /Whoever has the token can still spend/);
  }
});

test("a pending payment that a restore has overtaken has failed", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(100n);
  phone.network = without(/submit/);
  const { number } = await world.run(phone.wallet.redeem(16n));
  await world.run((await world.device(await phone.wallet.words())).wallet.resume());
  phone.network = SOUND;
  await world.run(phone.wallet.resume());
  assert.equal(wordingOf((await phone.purse()).operations[number]!).badge, "Failed");
});

test("copies that have parted come to the same parts of a redemption", async (t) => {
  const world = new Simulation(t, { noteFee: 2n });
  const till = await world.member();
  await world.run(till.wallet.faucet(20_000n));
  for (let count = 0; count < 130; count++) await world.run(till.wallet.deposit(132n));
  till.network = UNANSWERED;
  const [amount, shop] = [130n * 128n - 100n, "77".repeat(32)];
  const { number } = await world.run(till.wallet.redeem(amount, AccountText.format(shop)));
  const backup = await world.copyOf(till);
  till.network = SOUND;
  await world.run(till.wallet.deposit(2000n));
  for (const device of [till, backup]) {
    await world.run(device.wallet.resume());
    const { status, receipts } = (await device.purse()).operations[number]!;
    assert.deepEqual([status, receipts.length], ["done", 2]);
  }
  assert.equal(world.mint.balance(shop), amount);
});

test("a backup that carries on unrestored does not blame the payer for what the original took", async (t) => {
  const world = new Simulation(t);
  const [payer, shop] = [await world.member(100n), await world.member()];
  const { address } = await shop.wallet.overview();
  for (const paying of [() => payer.wallet.send(7n), () => payer.wallet.lock(8n, address)])
    await shop.wallet.accept((await world.run(paying())).token!);
  const backup = await world.copyOf(shop);
  for (const { wallet } of [shop, backup]) await world.run(wallet.resume());
  const [unlocked, locked] = (await backup.purse()).operations.map(wordingOf);
  assert.match(unlocked!.warning ?? "", /the other copy may have received it/);
  assert.equal(locked!.badge, "Not known");
});

test("old answers of the reserve hide no deposit, and are not shown as the balance", async (t) => {
  const world = new Simulation(t);
  const ada = await world.member();
  const account = `reserve/accounts/${AccountText.parse(ada.wallet.account)}`;
  await world.run(ada.wallet.faucet(100n));
  const urls = [account, `${account}/transfers?after=0`];
  const old = new Map(urls.map((url) => [url, world.mint.answer(url, undefined)]));
  ada.network = without(/attest/);
  await world.run(ada.wallet.deposit(100n));

  const heir = await world.device(await ada.wallet.words());
  heir.network = async (call) => old.get(call.url) ?? SOUND(call);
  await assert.rejects(world.run(heir.wallet.restore()), { code: 722, message: /reserve/ });
  await assert.rejects(world.run(heir.wallet.reserveBalance()), { code: 721 });
  heir.network = SOUND;
  await world.run(heir.wallet.resume());
  assert.equal(await heir.spendable(), 100n);
});

test("a restore that is cut short still looks for the locked tokens", async (t) => {
  const world = new Simulation(t);
  const [ada, bo] = [await world.member(100n), await world.member()];
  const { address } = await bo.wallet.overview();
  const { token } = await world.run(ada.wallet.lock(16n, address));
  world.mint.memos.clear();
  const heir = await world.device(await ada.wallet.words());
  heir.network = without(/find/);
  await world.run(heir.wallet.restore([address])).catch(() => {});
  heir.network = SOUND;
  await world.run((await heir.start()).wallet.resume());
  assert((await heir.purse()).operations.some((it) => it.token === token));
});

test("a restore that finds nothing says so", async (t) => {
  const world = new Simulation(t);
  const ada = await world.member();
  await world.run(ada.wallet.restore());
  const badges = (await ada.purse()).operations
    .filter(isWorthShowing)
    .map((it) => wordingOf(it).badge);
  assert.deepEqual(badges, ["No cash found"]);
});
