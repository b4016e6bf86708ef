import assert from "node:assert/strict";
import { test } from "node:test";
import { hexToBytes } from "@noble/hashes/utils.js";
import { list, u64, u8 } from "../core/protocol/borsh.ts";
import { readFreeAt, readNotices, readSpentBy, settleCheck } from "../core/protocol/readings.ts";
import { hash, publicKey, sign } from "../core/protocol/signing.ts";
import { Attested, Statement } from "../core/protocol/statements.ts";
import { exampleMint, repeated } from "./example.ts";

const mint = exampleMint();
const question = { nonce: repeated("aa"), keys: [repeated("bb")] };
const settle = (...answers: Attested[]) => settleCheck(mint, question, answers)[0];

test("spent takes t guardians, and so does unspent", () => {
  assert.equal(settle(says(0, true), says(1, true), says(2, false), says(3, true)), true);
  assert.throws(() => settle(says(0, true), says(1, true), says(2, false)), { code: 721 });
  assert.equal(settle(says(0, true), says(1, false), says(2, false), says(3, false)), false);
  assert.throws(() => settle(says(0, true), says(1, false), says(2, false)), { code: 721 });
});

test("a repeated, old, forged or misplaced answer does not count", () => {
  const forged = says(1, false);
  for (const second of [
    says(0, true),
    says(1, true, { nonce: repeated("00") }),
    says(1, true, { key: repeated("00") }),
    { ...forged, statement: says(1, true).statement },
  ]) {
    assert.throws(() => settle(says(0, true), second, says(2, true)), { code: 721 });
  }
});

test("one guardian cannot move the position by which a note is spent, or at which a tag is free", () => {
  const bytes = (...answers: Attested[]) => list(Attested).write(answers);
  const spent = (guardian: number, position: bigint) => says(guardian, true, { position });
  const spentBy = (...answers: Attested[]) => readSpentBy(mint, question, bytes(...answers));
  assert.equal(spentBy(spent(0, 0n), spent(1, 9n), says(2, false)), 9n);
  assert.equal(spentBy(spent(0, 99n), spent(1, 9n), spent(2, 8n)), 9n);
  assert.throws(() => spentBy(spent(0, 0n), spent(0, 0n), says(2, false)), { code: 721 });

  const items = [{ key: question.keys[0]!, answer: null }];
  const free = [99n, 3n, 2n].map((position, guardian) =>
    signed(guardian, { kind: "found", value: { nonce: question.nonce, position, items } }),
  );
  assert.equal(readFreeAt(mint, question, bytes(...free)), 3n);
});

test("a position holds for every note that is spent, and for every tag that is free", () => {
  const both = { ...question, keys: [repeated("bb"), repeated("cc")] };
  const reading = <T>(position: bigint, ...answers: T[]) => {
    const items = both.keys.map((key, i) => ({ key, answer: answers[i]! }));
    return { nonce: both.nonce, position, items };
  };
  const checks = [reading(0n, true, true), reading(3n, true, false), reading(9n, true, true)];
  const checked = checks.map((value, guardian) => signed(guardian, { kind: "checked", value }));
  assert.equal(readSpentBy(mint, both, list(Attested).write(checked), 2), 9n);

  // The one guardian that is up to date has a record under the second tag.
  const acceptance = { id: repeated("01"), position: 9n, payout: null };
  const record = {
    acceptance,
    inputsDigest: repeated("02"),
    keyset: mint.keysets.active,
    denominations: [],
  };
  const finds = [reading(9n, null, record), ...[99n, 3n, 2n].map((at) => reading(at, null, null))];
  const found = finds.map((value, guardian) => signed(guardian, { kind: "found", value }));
  assert.equal(readFreeAt(mint, both, list(Attested).write(found)), 3n);
});

test("one guardian can neither add a notice, nor hide one, nor have a wallet skip any", () => {
  const [real, false_] = ["11", "22"].map((byte) => ({ id: byte.repeat(16), mac: byte.repeat(8) }));
  const lists = (guardian: number, items: unknown[], more = {}) => {
    const value = {
      page: 0,
      count: BigInt(items.length),
      ...question,
      position: 1n,
      items,
      ...more,
    };
    return signed(guardian, { kind: "listed", value } as Statement);
  };
  const read = (...answers: Attested[]) =>
    readNotices(mint, { ...question, page: 0 }, list(Attested).write(answers));
  const honest = [1, 2, 3].map((guardian) => lists(guardian, [real]));
  for (const liar of [
    lists(0, []),
    lists(0, [real, false_]),
    lists(0, [false_], { count: 999n, position: 2n ** 60n }),
  ])
    assert.deepEqual(read(liar, ...honest), { notices: [real], count: 1, position: 1n });
  assert.throws(() => read(lists(0, []), lists(1, []), honest[1]!), { code: 721 });
  for (const stale of [{ nonce: repeated("00") }, { page: 1 }])
    assert.throws(() => read(lists(0, [real], stale), ...honest.slice(1)), { code: 721 });
});

function says(
  guardian: number,
  answer: boolean,
  { nonce = question.nonce, key = question.keys[0]!, position = 1n } = {},
): Attested {
  return signed(guardian, {
    kind: "checked",
    value: { nonce, position, items: [{ key, answer }] },
  });
}

function signed(guardian: number, statement: Statement): Attested {
  const header = { guardian, position: 1n, head: repeated("41") };
  const root = hash("leaf", Statement.write(statement));
  const digest = hash(
    "bulletin",
    hexToBytes(mint.id),
    u8.write(guardian),
    u64.write(1n),
    hexToBytes(header.head + root),
  );
  const secret = ["01", "02", "03", "04"]
    .map(repeated)
    .find((it) => publicKey(it) === mint.charter.guardians[guardian]!.identity);
  return { statement, attestation: { header, path: [], signature: sign(secret!, digest) } };
}
