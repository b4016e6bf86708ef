// Either wallet restores what the other made, and notices the other's restore.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { MemoryStore, missing, verifyProof, Wallet } from "../core/index.ts";
import { LocalFederation, PATIENCE_MS } from "./federation.ts";

const mint = new LocalFederation();
const join = (words?: string) =>
  Wallet.join(new MemoryStore(), mint.invite, { patienceMs: PATIENCE_MS, words });
const commandLine =
  (member: string) =>
  async (...command: string[]) =>
    JSON.parse(await mint.wallet(member, "--json", ...command));

describe("both wallets", { concurrency: true }, () => {
  before(() => mint.start());
  after(() => mint.stop());

  test("the command line takes over from the browser", async () => {
    const [web, cli] = [await join(), commandLine("heir")];
    await web.faucet(1000n);
    await web.deposit(1000n);
    await web.redeem(30n);
    await web.lock(400n, (await (await join()).overview()).address);

    await mint.restore("heir", await web.words());
    await cli("deposit", "30");
    const { balance } = await cli("balance");
    assert.deepEqual([balance.spendable, balance.unclaimed], [600, 400]);
    await assert.rejects(web.redeem(1n), { code: 712 });
    assert.equal((await web.overview()).operations.at(-1)!.isByRestore, true);
  });

  test("each pays the other's request, and believes its proof", async () => {
    const [web, cli] = [await join(), commandLine("stall")];
    await cli("join", mint.invite);
    await web.faucet(1000n);
    await web.deposit(1000n);
    const { token, proof } = await web.pay(
      await mint.wallet("stall", "request", "740", "--memo", "café"),
    );
    assert.match(await mint.wallet("stall", "proof", proof!), /café/);
    await cli("receive", token!);

    const request = web.request({ amount: 300n, id: "B-2" });
    const paid = await cli("pay", request);
    const payment = await web.accept(paid.token, request);
    assert.deepEqual([payment.isFinal, missing(payment)], [true, 0n]);
    const shown = await mint.wallet("stall", "proof", String(paid.operation.number));
    assert.equal(verifyProof(web.mint, shown).id, "B-2");
  });

  test("the browser takes over from the command line", async () => {
    const cli = commandLine("lost");
    await cli("join", mint.invite);
    await cli("faucet", "1000");
    await cli("deposit", "1000");
    await cli("redeem", "30");
    const { token } = await cli("lock", "400", "--to", (await (await join()).overview()).address);

    const web = await join((await cli("words")).words);
    await web.resume();
    assert.equal((await web.deposit(30n)).progress, "done");
    const { balance, operations } = await web.overview();
    assert.deepEqual(
      [balance.spendable, operations.flatMap((it) => it.token ?? [])],
      [600n, [token]],
    );
    await cli("check");
    assert.equal((await cli("balance")).balance.spendable, 0);
  });
});
