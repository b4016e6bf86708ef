// The library against the bytes that the documents pin.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { Reserve } from "../core/net/reserve.ts";
import { decode, decodeJson, struct, u64, type Codec } from "../core/protocol/borsh.ts";
import { lock, signLocked } from "../core/protocol/locks.ts";
import {
  blind,
  expand,
  hashToG1,
  lengthen,
  Note,
  shorten,
  toG1,
  unblind,
  verifyNotes,
} from "../core/protocol/notes.ts";
import { Answer, inputsDigest, Request, requestId, Summary } from "../core/protocol/request.ts";
import { isSigned, publicKey, sign } from "../core/protocol/signing.ts";
import { Attested, isAttested, Receipt, Statement } from "../core/protocol/statements.ts";
import { verifyDeposit, verifyReceipt, verifyRefusal } from "../core/protocol/statements.ts";
import {
  AccountText,
  InviteText,
  LockedTokenText,
  PayeeText,
  TokenText,
} from "../core/protocol/text.ts";
import { ALONE } from "../core/crew.ts";
import { pinnedBy } from "../core/protocol/federation.ts";
import { serialsOf } from "../core/protocol/outputs.ts";
import { memoOf } from "../core/wallet/operations/pointers.ts";
import { Outputs, seedsOf } from "../core/wallet/operations/outputs.ts";
import { Secrets } from "../core/wallet/seed.ts";
import { exampleMint, repeated, vector } from "./example.ts";

const mint = exampleMint();
const read = <T>(codec: Codec<T>, name: string) => decode(codec, hexToBytes(vector(name)));

test("the federation's ids", () => {
  assert.equal(mint.keysets.active, vector("federation.keyset_id"));
  assert.equal(mint.id, vector("federation.id"));
  assert.equal(mint.fingerprint, vector("federation.fingerprint"));
});

test("each message is written as it was read, and with a byte more or less is malformed", () => {
  const kinds = ["accepted", "refused", "shares", "deposited", "checked", "found"];
  const messages: [Codec<unknown>, string[]][] = [
    [Note, ["note"]],
    [Request, ["request", "deposit.request"]],
    [Summary, ["request.summary"]],
    [Receipt, ["receipt"]],
    [Attested, ["attested.first", "attested.last"]],
    [Statement, kinds.map((kind) => `statement.${kind}`)],
  ];
  for (const [codec, names] of messages) {
    for (const name of names) {
      assert.equal(bytesToHex(codec.write(read(codec, name))), vector(name));
      for (const damaged of [`${vector(name)}00`, vector(name).slice(0, -2)]) {
        assert.throws(() => decode(codec, hexToBytes(damaged)), { code: 101 });
      }
    }
  }
});

test("an output is blinded and unblinded", () => {
  const { secret, factor } = expand(repeated("23"));
  assert.equal(publicKey(secret), vector("output.serial"));
  assert.equal(blind(hashToG1(vector("output.serial")), factor), vector("output.blinded"));
  assert.equal(toG1(unblind(vector("output.blind_signature"), factor)), vector("output.signature"));
});

test("a request's id and witnesses", () => {
  const { inputs, terms, witnesses } = read(Request, "request");
  assert.equal(inputsDigest(inputs), vector("request.inputs_digest"));
  const id = requestId(mint.id, { inputsDigest: inputsDigest(inputs), terms });
  assert.equal(id, vector("request.id"));
  assert.deepEqual(witnesses, [sign(repeated("22"), id), sign(repeated("21"), id)]);
});

test("a salted request's id", () => {
  const { inputs, terms } = read(Request, "salted.request");
  assert.equal(inputsDigest(inputs), vector("salted.inputs_digest"));
  const id = requestId(mint.id, { inputsDigest: inputsDigest(inputs), terms });
  assert.equal(id, vector("salted.id"));
});

test("requests with a restore notice or a memo, and the statements that show them", () => {
  for (const [name, kind] of Object.entries({ restoring: "listed", memo: "recalled" })) {
    const { inputs } = read(Request, `${name}.request`);
    assert.equal(inputsDigest(inputs), vector(`${name}.inputs_digest`));
    assert.equal(read(Statement, `${name}.statement`).kind, kind);
  }
});

test("a deposit's id and certificate", () => {
  const { inputs, terms } = read(Request, "deposit.request");
  assert.equal(
    requestId(mint.id, { inputsDigest: inputsDigest(inputs), terms }),
    vector("deposit.id"),
  );
  assert(inputs.kind === "deposit");
  verifyDeposit(mint, inputs.value, inputs.value.fact);
  assert.throws(() => verifyDeposit(mint, inputs.value, { ...inputs.value.fact, amount: 99n }));
});

test("notes verify, and forged ones do not even if their errors cancel out", () => {
  const eight = read(Note, "note");
  const two = {
    ...eight,
    denomination: 1,
    serial: vector("output.serial"),
    signature: vector("output.signature"),
  };
  verifyNotes(mint, [eight, two]);

  const { Point } = bls12_381.G1;
  const shifted = (note: Note, by: typeof Point.BASE) => ({
    ...note,
    signature: Point.fromHex(note.signature).add(by).toHex(false),
  });
  const orderThree = `${"00".repeat(95)}02`;
  for (const forged of [
    [{ ...eight, denomination: 4 }],
    [two, { ...eight, serial: two.serial }],
    [shifted(eight, Point.BASE), shifted(two, Point.BASE.negate())],
    [{ ...eight, signature: `40${"00".repeat(95)}` }],
    [{ ...eight, signature: orderThree }],
  ]) {
    assert.throws(() => verifyNotes(mint, forged), { code: 111 });
  }
});

test("a receipt takes t different guardians, and is for one request and payout", () => {
  const receipt = read(Receipt, "receipt");
  const { id, payout } = receipt.fact;
  verifyReceipt(mint, receipt, id, payout);
  const [a, b] = receipt.attestations;
  for (const forged of [
    { ...receipt, attestations: [a!, b!] },
    { ...receipt, attestations: [a!, b!, b!] },
    { ...receipt, fact: { ...receipt.fact, position: 9n } },
  ]) {
    assert.throws(() => verifyReceipt(mint, forged, id, payout), { code: 721 });
  }
  assert.throws(() => verifyReceipt(mint, receipt, repeated("00"), payout));
  assert.throws(() => verifyReceipt(mint, receipt, id, null));
});

test("a refusal takes t guardians, and a path leads to the signed root", () => {
  const outcome = read(Answer, "outcome.refused");
  assert(outcome.kind === "refused");
  const { fact, attestations } = outcome.value;
  verifyRefusal(mint, outcome.value, fact.id);
  assert.throws(() => verifyRefusal(mint, { fact, attestations: attestations.slice(1) }, fact.id));
  assert.throws(() => verifyRefusal(mint, outcome.value, repeated("00")));
  assert(isAttested(mint, read(Attested, "attested.first")));
  assert(isAttested(mint, read(Attested, "attested.last")));
});

test("text forms", () => {
  assert.equal(InviteText.parse(vector("text.invite")).fingerprint, mint.fingerprint);
  assert.equal(AccountText.format(publicKey(repeated("24"))), vector("text.address"));
  const text = vector("text.token");
  const token = TokenText.parse(` ${text.toUpperCase().replace(/.{60}/g, "$&\n")}`);
  assert.equal(lengthen(token.notes[0]!.signature), vector("note.signature"));
  assert.equal(TokenText.format(token), text);
  assert.throws(() => TokenText.parse(vector("text.invite")), { code: 151 });
  assert.throws(() => TokenText.parse(text.slice(0, -1)), { code: 152 });
});

test("a wallet's secrets", async () => {
  const secrets = new Secrets(`${"abandon ".repeat(11)}about`, repeated("01"));
  const { secret, factor } = expand(secrets.outputSeed(7, repeated("02"), 1));
  const payee = secrets.address("04".repeat(16));
  const outline = {
    counter: 7,
    inputsDigest: repeated("02"),
    keyset: "05".repeat(8),
    denominations: [0, 4],
    payout: null,
  };
  const locked = await Outputs.of({ crew: ALONE, secrets }, outline, payee);
  const derived = {
    "payee key": payee.key,
    "payout key": publicKey(secrets.payout(repeated("02"))),
    "notice MAC": secrets.noticeMac(secrets.noticeId(7)),
    memo: memoOf(secrets, "04".repeat(16), payee),
    "locked, blinded": locked.summary.terms.outputs[1]?.blinded,
    "account seed": secrets.account(),
    "claim key": publicKey(secrets.claim(repeated("03"))),
    tag: publicKey(secrets.tag(7)),
    serial: (await serialsOf(seedsOf(secrets, outline)))[1],
    "blinded message": blind(hashToG1(publicKey(secret)), factor),
  };
  const document = readFileSync("../docs/wallet.md", "utf8");
  for (const [name, value] of Object.entries(derived))
    assert.match(document, new RegExp(`^${name} +${value}$`, "m"));
});

test("a locked note, its witness and its token", () => {
  const payee = { federation: mint.id, salt: "52".repeat(16), key: publicKey(repeated("51")) };
  assert.equal(PayeeText.format(payee), vector("text.payee"));
  const { secret: nonce, factor } = expand(repeated("53"));
  const note = { keyset: mint.keysets.active, denomination: 3, nonce };
  const { serial, tweak } = lock(payee, note);
  assert.equal(serial, vector("locked.serial"));
  assert.equal(blind(hashToG1(serial), factor), vector("locked.blinded"));
  assert.equal(signLocked(repeated("51"), tweak, repeated("54")), vector("locked.witness"));
  assert(isSigned(serial, repeated("54"), vector("locked.witness")));
  const signature = shorten(vector("locked.signature"));
  assert.deepEqual(LockedTokenText.parse(vector("text.locked")), {
    payee,
    notes: [{ ...note, signature }],
  });
  assert.throws(() => PayeeText.format({ ...payee, key: `01${"00".repeat(31)}` }));
});

test("a transfer's id, and an amount that a JSON number would round", () => {
  const reserve = new Reserve(undefined as never, { identity: publicKey(repeated("01")), url: "" });
  const transfer = {
    from: null,
    to: publicKey(repeated("02")),
    amount: 1000n,
    claim: null,
    nonce: repeated("03"),
  };
  assert.equal(
    reserve.transferId(transfer),
    "f08d643a6d75cbdce83a9a19541748e72ba2b0ce6bfaa5e1ab5fe86bb4038080",
  );
  assert.equal(
    decodeJson(struct({ amount: u64 }), '{"amount": 9007199254740993}').amount,
    2n ** 53n + 1n,
  );
});

test("an invite from before a move leads to the file that it pins, and to no other", () => {
  const [first, ...others] = mint.charter.guardians;
  const guardians = [{ ...first, url: "http://moved" }, ...others];
  const served = (former: unknown[]) =>
    JSON.stringify({ ...mint.file, charter: { ...mint.charter, guardians }, former }, (_, it) =>
      typeof it === "bigint" ? Number(it) : it,
    );
  assert.deepEqual(pinnedBy(mint.fingerprint, served([first]))?.file, mint.file);
  assert.equal(pinnedBy(mint.fingerprint, served([])), undefined);
  assert.equal(pinnedBy(mint.fingerprint, served([{ ...first, url: "http://liar" }])), undefined);
});
