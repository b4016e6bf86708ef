// Purses that the library of release 977a911 wrote at a `MemoryMint`. Each comes with the calls that made
// the ledger, and with what that release made of the purse once its network was back.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { deserialize } from "node:v8";
import { brotliDecompressSync } from "node:zlib";
import { Wallet, type Balance, type Purse } from "../core/index.ts";
import { Auditor } from "./auditor.ts";
import { repeated } from "./example.ts";
import { Device, Simulation, SOUND } from "./simulation.ts";

interface Released {
  noteFee: bigint;
  isClosed: boolean;
  ledger: { url: string; body: unknown }[];
  purse: Purse;
  balance: Balance;
  address: string;
  worthWithFees: bigint;
  paidOut: bigint;
  statuses: string[];
}

const RELEASED: Record<string, Released> = deserialize(
  brotliDecompressSync(readFileSync("test/purses-977a911.v8.br")),
);

for (const [name, old] of Object.entries(RELEASED)) {
  test(`release 977a911 left ${name}`, async (t) => {
    const world = new Simulation(t, { noteFee: old.noteFee });
    for (const { url, body } of old.ledger) world.mint.answer(url, body);
    world.mint.isClosed = old.isClosed;
    const phone = new Device(world);
    await phone.disk.write(() => old.purse);
    const { balance, address } = await (await phone.start()).wallet.overview();
    assert.deepEqual([balance, address], [old.balance, old.address]);
    assert.equal((await phone.purse()).version, 4);
    const hasLock = old.purse.operations.some(({ kind }) => kind === "lock");
    assert.equal((await phone.wallet.backup()).payees.length, Number(hasLock));

    await world.run(phone.wallet.resume());
    const purse = await phone.purse();
    const fees = purse.operations.reduce((sum, { fee }) => sum + fee, 0n);
    assert.equal((await phone.spendable()) + fees, old.worthWithFees);
    assert.equal(world.mint.balance(repeated("77")), old.paidOut);
    for (const { number, status, token } of old.purse.operations) {
      assert.equal(purse.operations[number]!.status, old.statuses[number]);
      if (status === "unclaimed") assert.equal(purse.operations[number]!.token, token);
    }
    new Auditor(world.mint).auditAtRest(purse);

    const asked: string[] = [];
    phone.network = (call) => (asked.push(call.url), SOUND(call));
    await world.run((await phone.start()).wallet.resume());
    assert.deepEqual(
      asked,
      ["first/amendments/1", "second/amendments/1", "first/notices", "first/amendments/1"],
      "it names a note at each opening",
    );
  });
}

test("a purse of a later version is refused, and left as it is", async (t) => {
  const phone = await new Simulation(t).member();
  await phone.disk.write((purse) => ({ ...purse!, version: 5 as never }));
  const before = await phone.purse();
  await assert.rejects(Wallet.open(phone.disk), { code: 153 });
  await assert.rejects(phone.wallet.confirmBackup(), { code: 153 });
  assert.deepEqual(await phone.purse(), before);
});

test("the flags of version 3 become its ownership, and one that had to restore still must", async (t) => {
  const world = new Simulation(t);
  const [phone, stall] = [await world.member(100n), await world.member()];
  const flags = { doubt: { id: "00", cause: "restore" }, hasMetOther: true, takeover: "done" };
  await phone.disk.write(
    (purse) => ({ ...purse!, ...flags, version: 1, ownership: undefined }) as never,
  );
  await phone.wallet.confirmBackup();
  const purse = await phone.purse();
  assert.deepEqual(purse.ownership, { state: "overtaken", id: "00" });
  assert(Object.keys(flags).every((name) => !(name in purse)));
  const request = stall.wallet.request({ amount: 5n });
  await assert.rejects(phone.wallet.pay(request), { code: 727 });
  await world.run(phone.wallet.restore());
  assert.equal((await world.run(phone.wallet.pay(request))).progress, "done");
});
