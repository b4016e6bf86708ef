// Of the devices before and after a restore, only one pays a request.

import assert from "node:assert/strict";
import { test } from "node:test";
import { RequestText } from "../core/protocol/payments.ts";
import { PayeeText } from "../core/protocol/text.ts";
import { Auditor } from "./auditor.ts";
import { Simulation, SOUND, without } from "./simulation.ts";

for (const money of ["old", "new"])
  test(`a request that ${money} money pays during a restore is not paid again`, async (t) => {
    const world = new Simulation(t);
    const [ada, stall] = [await world.member(100n), await world.member()];
    const heir = await world.device(await ada.wallet.words());
    heir.network = without(/submit/);
    await world.run(heir.wallet.resume());
    if (money === "new")
      await world.run(ada.wallet.faucet(500n).then(() => ada.wallet.deposit(500n)));
    const request = stall.wallet.request({ amount: 32n });
    assert.equal((await world.run(ada.wallet.pay(request))).progress, "done");

    heir.network = SOUND;
    await world.run(heir.wallet.resume());
    await assert.rejects(world.run((await heir.newTab()).pay(request)), { code: 731 });
    const other = await world.run(heir.wallet.pay(stall.wallet.request({ amount: 8n })));
    assert.equal(other.progress, "done");
    new Auditor(world.mint).auditAtRest(await heir.purse());
  });

for (const noteFee of [0n, 1n])
  for (const first of ["old", "new"])
    test(`after a restore that found nothing, only the ${first} device pays, at a fee of ${noteFee}`, async (t) => {
      const world = new Simulation(t, { noteFee });
      const [ada, stall] = [await world.member(), await world.member()];
      const heir = await world.device(await ada.wallet.words());
      await world.run(heir.wallet.restore());
      for (const { wallet } of [heir, ada])
        await world.run(wallet.faucet(2000n).then(() => wallet.deposit(2000n)));
      const request = stall.wallet.request({ amount: 2n });
      const [payer, other] = first === "old" ? [ada, heir] : [heir, ada];
      const { fee, spendable } = await payer.wallet.quoteRequest(request);
      await world.run(payer.wallet.pay(request, undefined, true, fee));
      assert.equal(await payer.spendable(), spendable);
      await assert.rejects(world.run(other.wallet.pay(request)), { code: 731 });
      const next = await world.run(heir.wallet.pay(stall.wallet.request({ amount: 999n })));
      assert.equal(next.progress, "done");
      new Auditor(world.mint).auditAtRest(await heir.purse());
    });

for (const takeover of [undefined, "announced"])
  test(`a wallet that ${takeover ? "1de76c81" : "c2d3a44"} restored learns of the claimed locks`, async (t) => {
    const world = new Simulation(t);
    const [ada, stall] = [await world.member(100n), await world.member()];
    const request = stall.wallet.request({ amount: 8n });
    // Those releases paid a request with a lock in their series.
    const address = PayeeText.format(RequestText.parse(request).terms.payee);
    await world.run(stall.wallet.receive((await world.run(ada.wallet.lock(8n, address))).token!));
    const heir = await world.device(await ada.wallet.words());
    await world.run(heir.wallet.restore());
    await heir.disk.write((purse) => {
      const kept = purse!.operations.filter(({ kind }) => kind !== "lock");
      const operations = kept.map((it, number) => ({ ...it, number }));
      return { ...purse!, operations, takeover, version: 1, ownership: undefined } as never;
    });
    const calls: string[] = [];
    heir.network = (call) => (calls.push(call.url), SOUND(call));
    await world.run(heir.wallet.resume());
    assert.doesNotMatch(calls.join(), /find|recall/, "it has searched unasked");
    heir.network = without(/recall/);
    await assert.rejects(world.run(heir.wallet.pay(request)), { code: 721 });
    heir.network = SOUND;
    await assert.rejects(world.run(heir.wallet.pay(request)), { code: 731 });
    heir.network = without(/recall/);
    const other = await world.run(heir.wallet.pay(stall.wallet.request({ amount: 92n })));
    assert.deepEqual([other.progress, (await heir.purse()).notices.own.length], ["done", 1]);
  });

for (const isImage of [false, true])
  test(`a wallet that meets its ${isImage ? "copy" : "heir"} only after its upgrade pays no request again`, async (t) => {
    const world = new Simulation(t);
    const [ada, bo, stall] = [
      await world.member(100n),
      await world.member(300n),
      await world.member(),
    ];
    const other = await (isImage ? world.copyOf(ada) : world.device(await ada.wallet.words()));
    if (!isImage) await world.run(other.wallet.restore());
    const request = stall.wallet.request({ amount: 64n });
    // That release paid a request with a lock in its series.
    const address = PayeeText.format(RequestText.parse(request).terms.payee);
    await world.run(other.wallet.lock(64n, address));
    await ada.disk.write(
      (purse) => ({ ...purse!, takeover: "done", version: 1, ownership: undefined }) as never,
    );
    await world.run(ada.wallet.receive((await world.run(bo.wallet.send(256n))).token!));
    await assert.rejects(world.run(ada.wallet.pay(request)), { code: 727 });
    await world.run(ada.wallet.restore());
    await assert.rejects(world.run(ada.wallet.pay(request)), { code: 731 });
  });

test("two devices that were restored empty do not both pay a request at once", async (t) => {
  const world = new Simulation(t);
  const [words, stall] = [await (await world.member()).wallet.words(), await world.member()];
  const devices = [await world.device(words), await world.device(words)];
  for (const { wallet } of devices) await world.run(wallet.restore());
  for (const { wallet } of devices)
    await world.run(wallet.faucet(500n).then(() => wallet.deposit(500n)));
  const request = stall.wallet.request({ amount: 16n });
  const both = await world.run(Promise.allSettled(devices.map((it) => it.wallet.pay(request))));
  const codes = both.flatMap((it) => (it.status === "rejected" ? it.reason.code : []));
  assert.deepEqual(codes, [731]);
});
