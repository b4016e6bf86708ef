// A mint replaces its guardians, while wallets sleep or have requests in flight.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Code } from "../core/errors.ts";
import { Link, verifyLink, type Amendment } from "../core/protocol/amendments.ts";
import { decode } from "../core/protocol/borsh.ts";
import { Answer, Request, requestId, inputsDigest } from "../core/protocol/request.ts";
import { signersOf, verifyDeposit, verifyReceipt } from "../core/protocol/statements.ts";
import { verifyRefusal, type Receipt } from "../core/protocol/statements.ts";
import { MemoryMint } from "./memory-mint.ts";
import { rejection, Simulation, SOUND, without } from "./simulation.ts";

const NEW_RESERVE = "77".repeat(32);

test("a sleeper learns of four newcomers from an answer that it cannot verify", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(500n);
  await world.run(phone.wallet.faucet(300n));
  for (const seat of [0, 1, 2, 3]) world.mint.replace(seat);
  // It hears of amendments only after an answer about its deposit.
  let hasAsked = false;
  phone.network = async (call) => {
    hasAsked ||= call.url.includes("attest-deposit");
    return call.url.includes("/amendments/") && !hasAsked ? new Uint8Array() : SOUND(call);
  };
  assert.equal((await world.run(phone.wallet.deposit(300n))).status, "done");
  const names = phone.wallet.mint.guardians.map(({ name }) => name);
  assert.deepEqual(names, ["Newcomer 0", "Newcomer 1", "Newcomer 2", "Newcomer 3"]);
  assert.equal(await phone.spendable(), 800n);
});

test("a deposit that a former roster has attested is attested anew", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(500n);
  await world.run(phone.wallet.faucet(300n));
  phone.network = without(/submit/);
  const pending = await world.run(phone.wallet.deposit(300n));
  world.mint.replace(0);
  let rejected = 0;
  phone.network = async (call) => {
    const inputs = call.url.endsWith("/submit") && decode(Request, call.body as Uint8Array).inputs;
    try {
      if (inputs && inputs.kind === "deposit")
        verifyDeposit(world.mint.federation, inputs.value, inputs.value.fact);
    } catch {
      rejected++;
      return rejection(Code.unattestedDeposit);
    }
    return SOUND(call);
  };
  assert.equal((await world.run(phone.wallet.finish(pending))).status, "done");
  assert.deepEqual([rejected > 0, await phone.spendable()], [true, 800n]);
});

test("a deposit that a former roster has accepted is collected, if nobody can attest it", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(500n);
  await world.run(phone.wallet.faucet(300n));
  phone.network = async (call) => {
    if (call.url.endsWith("/submit")) await SOUND(call);
    return without(/submit/)(call);
  };
  const pending = await world.run(phone.wallet.deposit(300n));
  assert.equal(pending.status, "pending");
  world.mint.replace(0);
  phone.network = async (call) => {
    const inputs = call.url.endsWith("/submit") && decode(Request, call.body as Uint8Array).inputs;
    if (inputs && inputs.kind === "deposit") return rejection(Code.unattestedDeposit);
    return without(/attest/)(call);
  };
  assert.equal((await world.run(phone.wallet.finish(pending))).status, "done");
  assert.equal(await phone.spendable(), 800n);
});

test("a wallet drops an addition that a restart has lost, and pays again", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(500n);
  world.mint.add();
  await world.run(phone.wallet.checkOvertaken());
  assert.equal(phone.wallet.mint.n, 5);

  world.mint.loseAmendments();
  await world.run(phone.wallet.checkOvertaken());
  assert.equal(phone.wallet.mint.n, 4);
  assert.equal((await world.run(phone.wallet.redeem(70n))).status, "done");
});

for (const knows of ["has the handover", "lacks the handover"]) {
  test(`a wallet keeps an addition that disk images lack, unless a restart is signed and countersigned, if it ${knows}`, async (t) => {
    const world = new Simulation(t);
    const phone = await world.member();
    world.mint.add();
    if (knows === "lacks the handover") phone.network = without(/eras/);
    await world.run(phone.wallet.checkOvertaken());
    phone.network = SOUND;
    world.mint.loseAmendments();
    const [seal, restart] = [world.mint.eras[0]!, world.mint.eras[1]!];
    for (const eras of [
      [],
      [seal],
      [seal, { ...restart, approvals: restart.approvals.slice(1) }],
      [seal, { ...restart, approvals: seal.approvals }],
      [seal, { ...restart, countersignature: seal.countersignature }],
    ]) {
      world.mint.eras = eras;
      await world.run(phone.wallet.checkOvertaken());
      assert.equal(phone.wallet.mint.n, 5);
    }
    world.mint.eras = [seal, restart];
    await world.run(phone.wallet.checkOvertaken());
    assert.equal(phone.wallet.mint.n, 4);
  });
}

test("a wallet keeps an addition that its receipt needs, until a restart writes that off", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(500n);
  world.mint.add();
  await world.run(phone.wallet.checkOvertaken());
  world.mint.signsReceipts = true;
  assert.equal((await world.run(phone.wallet.redeem(70n))).status, "done");
  for (const [kind, n] of [
    ["neither", 5],
    ["writesOff", 4],
  ] as const) {
    world.mint.loseAmendments(kind);
    await world.run(phone.wallet.checkOvertaken());
    assert.equal(phone.wallet.mint.n, n);
  }
});

test("a wallet has the gateway wait for a slow guardian whose word it needs", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member();
  world.mint.replace(0);
  await world.run(phone.wallet.checkOvertaken());
  world.mint.startImages([]);
  world.mint.restart("writesOff", NEW_RESERVE);
  phone.network = async (call) => {
    const [, nonce] = /\/head\/(\w+)/.exec(call.url) ?? [];
    const signers = call.url.endsWith("?over=3") ? [0, 1, 2, 3] : [0, 1, 2];
    return nonce ? world.mint.headReports(nonce, signers) : SOUND(call);
  };
  await world.run(phone.wallet.checkOvertaken());
  assert.equal(phone.wallet.mint.chain.length, 0);
});

for (const [leavers, signers, isBelieved] of [
  [[0], [1, 2, 3], true],
  [[0], [0, 1, 2], false],
  [[0, 1], [0, 2, 3], true],
  [[0, 1], [0, 1, 2], false],
  [[0, 1, 2], [0, 1, 2, 3], false],
] as const) {
  for (const lacking of ["its reserve", "its handovers"]) {
    test(`after ${leavers.join()} have left, ${signers.join()} ${isBelieved ? "can" : "cannot"} lead a wallet back without ${lacking}`, async (t) => {
      const world = new Simulation(t);
      const phone = await world.member();
      for (const seat of leavers) world.mint.replace(seat);
      if (lacking === "its handovers") phone.network = without(/eras/);
      await world.run(phone.wallet.checkOvertaken());
      assert.equal(phone.wallet.mint.chain.length, 2 * leavers.length);
      world.mint.startImages([]);
      world.mint.restart("writesOff", lacking === "its reserve" ? NEW_RESERVE : undefined);
      phone.network = async (call) => {
        const [, nonce] = /\/head\/(\w+)/.exec(call.url) ?? [];
        return nonce ? world.mint.headReports(nonce, [...signers]) : SOUND(call);
      };
      await world.run(phone.wallet.checkOvertaken());
      assert.equal(phone.wallet.mint.chain.length, isBelieved ? 0 : 2 * leavers.length);
    });
  }
}

test("a restart that its reserve has countersigned leads a wallet back past three replacements", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member();
  for (const seat of [0, 1, 2]) world.mint.replace(seat);
  await world.run(phone.wallet.checkOvertaken());
  world.mint.loseAmendments();
  for (const [signers, links] of [
    [[0, 1], 6],
    [[0, 1, 2], 0],
  ] as const) {
    phone.network = async (call) => {
      const [, nonce] = /\/head\/(\w+)/.exec(call.url) ?? [];
      return nonce ? world.mint.headReports(nonce, [...signers]) : SOUND(call);
    };
    await world.run(phone.wallet.checkOvertaken());
    assert.equal(phone.wallet.mint.chain.length, links);
  }
});

test("a wallet takes no restart from before a seating for its loss, even after it was closed", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member();
  world.mint.restart("writesOff");
  const images = world.mint.eras;
  world.mint.add();
  const handedOver = world.mint.eras;
  await world.run(phone.wallet.checkOvertaken());
  await phone.start();

  world.mint.startImages(images);
  await world.run(phone.wallet.checkOvertaken());
  assert.equal(phone.wallet.mint.n, 5);
  // A gateway can show the true eras beside the images' reports.
  world.mint.eras = handedOver;
  await world.run(phone.wallet.checkOvertaken());
  assert.equal(phone.wallet.mint.n, 5);

  world.mint.startImages(images);
  world.mint.restart("writesOff");
  await world.run(phone.wallet.checkOvertaken());
  assert.equal(phone.wallet.mint.n, 4);
});

test("a wallet drops seatings that operators have gone back behind, and follows the next", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(500n);
  world.mint.add();
  world.mint.replace(0);
  await world.run(phone.wallet.checkOvertaken());
  world.mint.revert();
  const restarted = world.mint.eras;
  world.mint.eras = restarted.slice(0, -1);
  await world.run(phone.wallet.checkOvertaken());
  assert.equal(phone.wallet.mint.n, 5);
  world.mint.eras = restarted;
  await world.run(phone.wallet.checkOvertaken());
  assert.equal(phone.wallet.mint.n, 4);
  assert.equal((await world.run(phone.wallet.redeem(70n))).status, "done");

  world.mint.replace(1);
  await world.run(phone.wallet.checkOvertaken());
  assert.equal(phone.wallet.mint.handover?.roster, 1);
});

test("a mint update carries the handover, so that its reader keeps the seating", async (t) => {
  const world = new Simulation(t);
  const [payer, payee] = [await world.member(), await world.member()];
  world.mint.restart("writesOff");
  const images = world.mint.eras;
  payee.network = without(/./);
  world.mint.announce();
  world.mint.add();
  await world.run(payer.wallet.checkOvertaken());
  await payer.start();
  await payee.wallet.takeUpdate(payer.wallet.mintUpdate()!);

  world.mint.startImages(images);
  payee.network = SOUND;
  await payee.start();
  await world.run(payee.wallet.checkOvertaken());
  assert.equal(payee.wallet.mint.rosters().length, 2);
});

for (const knows of ["its handover", "a later link"]) {
  test(`a wallet takes no receipt from the images of those who stayed in a replacement, if it knows ${knows}`, async (t) => {
    const world = new Simulation(t);
    const phone = await world.member(500n);
    world.mint.signsReceipts = true;
    const receipt = async () => {
      const { receipts } = await world.run(phone.wallet.redeem(10n));
      return receipts.at(-1)!;
    };
    const before = await receipt();
    world.mint.replace(3);
    if (knows === "a later link") {
      world.mint.announce();
      phone.network = without(/eras/);
    }
    await world.run(phone.wallet.checkOvertaken());
    const after = await receipt();

    const { mint } = phone.wallet;
    const verify = (it: Receipt) => verifyReceipt(mint.roster, it, it.fact.id, it.fact.payout);
    verify(after);
    assert.throws(() => verify(before));
    assert.equal(signersOf(mint, before).length, 3);
  });
}

test("a leaver signs no later amendment, and no key comes back", () => {
  const mint = new MemoryMint();
  const [{ federation }, founders] = [mint, mint.secrets];
  const first = { ...federation.guardians[0]!, peerAddress: "a:1", clientAddress: "a:2" };
  mint.replace(0);
  const verify = (change: Amendment["changes"][0]) => {
    const link = mint.link({ previous: federation.chain.at(-1)!.id, changes: [change] });
    verifyLink(federation, federation.chain.length, decode(Link, link));
  };
  const gateway = { kind: "addGateway", value: "https://third" } as const;
  verify(gateway);
  const seat = (seat: number) =>
    verify({ kind: "seatGuardian", value: { seats: [seat], newcomers: [first] } });
  assert.throws(() => seat(0), /no seat/);
  mint.secrets = founders;
  assert.throws(() => verify(gateway), /forged/);
});

test("a refusal takes t signers, so a leaver and a cheat make none", async (t) => {
  const world = new Simulation(t);
  const [payer, payee] = [await world.member(500n), await world.member()];
  const { token } = await world.run(payer.wallet.send(64n));
  let sent: Request | undefined;
  payee.network = async (call) => {
    if (call.url.endsWith("/submit")) sent ??= decode(Request, call.body as Uint8Array);
    return SOUND(call);
  };
  await world.run(payee.wallet.receive(token!));
  const again = { ...sent!, terms: { ...sent!.terms, tag: "11".repeat(32) } };
  const answer = decode(Answer, world.mint.answer("mint/submit", Request.write(again)));
  assert(answer.kind === "refused");
  const { federation } = world.mint;
  const id = requestId(federation.id, {
    inputsDigest: inputsDigest(again.inputs),
    terms: again.terms,
  });
  verifyRefusal(federation, answer.value, id);
  const attestations = answer.value.attestations.slice(0, federation.f + 1);
  assert.throws(() => verifyRefusal(federation, { ...answer.value, attestations }, id), /too few/);
});
