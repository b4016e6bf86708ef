// Damaged messages for every decoder. Each may only be refused, with a `Problem`, and at little cost.
//
// `FUZZ_INPUTS=1000000 FUZZ_SEED=7 npm test` tries more of them, and others.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { bech32m } from "@scure/base";
import { Problem } from "../core/errors.ts";
import { ANSWER_BYTES_MAX } from "../core/limits.ts";
import { utf8 } from "../core/net/http.ts";
import { decode, list, type Codec, type Value } from "../core/protocol/borsh.ts";
import { pinnedBy } from "../core/protocol/federation.ts";
import { verifyNotes } from "../core/protocol/notes.ts";
import { Joiner, split } from "../core/protocol/parts.ts";
import { readCheck, readFind } from "../core/protocol/readings.ts";
import { Answer, Request } from "../core/protocol/request.ts";
import { Attested, AttestedDeposit, Receipt, Statement } from "../core/protocol/statements.ts";
import { verifyDeposit, verifyReceipt, verifyRefusal } from "../core/protocol/statements.ts";
import { InviteText, LockedTokenText, PayeeText, TokenText } from "../core/protocol/text.ts";
import { Secrets } from "../core/wallet/seed.ts";
import { readToken } from "../core/wallet/operations/tokens.ts";
import { exampleMint, vector } from "./example.ts";

const INPUTS = Number(process.env.FUZZ_INPUTS ?? 500);
const SEED = Number(process.env.FUZZ_SEED ?? 1);
/** Signatures are slow, so only one in this many of the inputs that decode is checked that far. */
const CHECKED_ONE_IN = 200;
/** Processor time, and far more than any input needs. */
const INPUT_MS_MAX = 5000;
/** Garbage is collected late, so this catches only memory that is set aside for a false length. */
const INPUT_BUFFER_BYTES_MAX = 64 * 2 ** 20;

const mint = exampleMint();
const secrets = new Secrets(`${"abandon ".repeat(11)}about`, mint.id);
const read = <T>(codec: Codec<T>, name: string) => decode(codec, hexToBytes(vector(name)));

const open = (text: string) => verifyNotes(mint, readToken(mint, secrets, text).notes);
const locked = {
  ...LockedTokenText.parse(vector("text.locked")),
  payee: secrets.address("04".repeat(16)),
};
fuzzText("token", TokenText, vector("text.token"), open);
fuzzText("locked token", LockedTokenText, LockedTokenText.format(locked), open);
fuzzText("invite", InviteText, vector("text.invite"));
fuzzText("payee", PayeeText, vector("text.payee"));

const texts = ["token", "locked", "invite", "payee"].map((it) => utf8ToBytes(vector(`text.${it}`)));
fuzz("pasted text", texts, (bytes) => {
  const forms = [LockedTokenText, InviteText, PayeeText];
  (forms.find((form) => form.matches(utf8(bytes))) ?? TokenText).parse(utf8(bytes));
});

const long = vector("text.token").repeat(5);
fuzz("animated QR parts", [utf8ToBytes(split(long).join("\n"))], (bytes) => {
  const joiner = new Joiner();
  for (const seen of utf8(bytes).split("\n"))
    assert([undefined, seen, long].includes(joiner.add(seen)));
});

// Without shares, which no wallet reads, so that most changes fall on something else.
const keysets = mint.file.keysets.map(({ suite, denominations }) => ({
  suite,
  denominations: denominations.map((it) => ({ mint: it.mint, shares: [] })),
}));
const served = JSON.stringify(
  { ...mint.file, keysets, former: [mint.charter.guardians[0]] },
  (_, it) => (typeof it === "bigint" ? Number(it) : it),
);
fuzz("federation file", [utf8ToBytes(served)], (bytes) => {
  assert.equal(pinnedBy(mint.fingerprint, utf8(bytes)), undefined);
});

const [receipt, refused] = [read(Receipt, "receipt"), read(Answer, "outcome.refused")];
const issued = { receipt, signatures: [vector("output.blind_signature")] };
const answers: Value<typeof Answer>[] = [{ kind: "issued", value: issued }, refused];
fuzzBinary("answer", Answer, answers, ({ kind, value }) => {
  if (kind === "issued") {
    verifyReceipt(mint, value.receipt, value.receipt.fact.id, value.receipt.fact.payout);
    assert.deepEqual(value.receipt.fact, receipt.fact);
  } else {
    verifyRefusal(mint, value, value.fact.id);
    assert.deepEqual(value.fact, refused.kind === "refused" && refused.value.fact);
  }
});

const { inputs } = read(Request, "deposit.request");
assert(inputs.kind === "deposit");
fuzzBinary("attested deposit", AttestedDeposit, [inputs.value], (attested) => {
  verifyDeposit(mint, attested, attested.fact);
  assert.deepEqual(attested.fact, inputs.value.fact);
});

const { attestation } = read(Attested, "attested.first");
const readings = ["checked", "found"].map((kind) => {
  const statement = read(Statement, `statement.${kind}`);
  return [0, 1, 2].map(() => ({ statement, attestation }));
});
fuzzBinary("readings", list(Attested), readings, (all) => {
  const first = all[0]?.statement;
  if (first?.kind !== "checked" && first?.kind !== "found") return;
  const question = { nonce: first.value.nonce, keys: first.value.items.map(({ key }) => key) };
  const settle = first.kind === "checked" ? readCheck : readFind;
  assert.deepEqual(settle(mint, question, list(Attested).write(all)), []);
});

test("long answers that are not JSON are refused at once", () => {
  for (const length of [2 ** 18, ANSWER_BYTES_MAX]) {
    for (const piece of ['\\"', "a", "\\n", "[", "1"]) {
      for (const start of ["", '"']) {
        const text = start + piece.repeat(length / piece.length);
        assert(
          !survives(
            () => pinnedBy(mint.fingerprint, text),
            () => `${start}${piece}…`,
          ),
        );
      }
    }
  }
});

/** Damages what is under the checksum, and repairs that. */
function fuzzText(
  name: string,
  form: { parse(text: string): unknown },
  sample: string,
  check?: (text: string) => void,
) {
  const { prefix, words } = bech32m.decode(sample as `${string}1${string}`, false);
  const parse = (bytes: Uint8Array) => {
    const text = bech32m.encode(prefix, bech32m.toWords(bytes), false);
    form.parse(text);
    return text;
  };
  fuzz(name, [bech32m.fromWords(words)], parse, check);
}

/** A value must have one encoding. */
function fuzzBinary<T>(name: string, codec: Codec<T>, samples: T[], check: (value: T) => void) {
  const parse = (bytes: Uint8Array) => {
    const value = decode(codec, bytes);
    assert.equal(bytesToHex(codec.write(value)), bytesToHex(bytes));
    return value;
  };
  fuzz(name, samples.map(codec.write), parse, check);
}

function fuzz<T>(
  name: string,
  samples: Uint8Array[],
  parse: (bytes: Uint8Array) => T,
  check?: (value: T) => void,
) {
  test(`fuzz: ${name}`, (context) => {
    samples.forEach(parse);
    const below = randomness(SEED);
    let [decoded, checked] = [0, 0];
    for (let input = 0; input < INPUTS; input++) {
      let bytes = samples[below(samples.length)]!;
      do bytes = damage(bytes, below);
      while (below(2));
      const attempt = () => {
        const value = parse(bytes);
        if (decoded++ % CHECKED_ONE_IN === 0 && check) (checked++, check(value));
      };
      survives(attempt, () => bytesToHex(bytes));
    }
    context.diagnostic(`${name}: ${INPUTS} inputs, ${decoded} decoded, ${checked} checked`);
  });
}

/** Whether the input was taken. Fails the test unless it was that, or cleanly refused. */
function survives(attempt: () => void, describe: () => string): boolean {
  const [time, memory] = [process.cpuUsage(), process.memoryUsage().arrayBuffers];
  try {
    attempt();
    return true;
  } catch (error) {
    if (error instanceof Problem) return false;
    throw new Error(`not a clean refusal: ${describe()}`, { cause: error });
  } finally {
    const grown = process.memoryUsage().arrayBuffers - memory;
    const ms = process.cpuUsage(time).user / 1000;
    if (ms > INPUT_MS_MAX || grown > INPUT_BUFFER_BYTES_MAX)
      assert.fail(`${ms} ms and ${grown} bytes for ${describe()}`);
  }
}

const SPLINTERS = [
  ...["00", "ff", "00000000", "01000000", "01100000", "ffffff7f", "ffffffff"].map(hexToBytes),
  ...['"', "\\", "[]", "{}", "null", "-1", "1e9", "9".repeat(21), "/", "é", '"__proto__":'].map(
    utf8ToBytes,
  ),
];

function damage(bytes: Uint8Array, below: (bound: number) => number): Uint8Array {
  const at = below(bytes.length + 1);
  const splice = (removed: number, added: Uint8Array = new Uint8Array()) =>
    concatBytes(bytes.subarray(0, at), added, bytes.subarray(at + removed));
  const splinter = SPLINTERS[below(SPLINTERS.length)]!;
  const changes = [
    () => splice(1, Uint8Array.of((bytes[at] ?? 0) ^ (1 << below(8)))),
    () => splice(1, Uint8Array.of(below(256))),
    () => splice(splinter.length, splinter),
    () => splice(below(8), splinter),
    () => splice(below(2) ? below(128) : bytes.length),
    () => splice(0, bytes.subarray(below(at + 1), at).subarray(0, 1024)),
  ];
  return changes[below(changes.length)]!();
}

/** Xorshift, so that a seed gives the same inputs everywhere. */
function randomness(seed: number) {
  let state = Math.imul(seed, 0x9e3779b1) || 1;
  return (bound: number) => {
    state ^= state << 13;
    state ^= state >>> 17;
    state ^= state << 5;
    return Math.floor(((state >>> 0) / 2 ** 32) * bound);
  };
}
