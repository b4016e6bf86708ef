import assert from "node:assert/strict";
import { test } from "node:test";
import { hexToBytes } from "@noble/hashes/utils.js";
import { u64, u8 } from "../core/protocol/borsh.ts";
import { settleCheck } from "../core/protocol/readings.ts";
import { hash, publicKey, sign } from "../core/protocol/signing.ts";
import { Statement, type Attested } from "../core/protocol/statements.ts";
import { exampleMint, repeated } from "./example.ts";

const mint = exampleMint();
const question = { nonce: repeated("aa"), keys: [repeated("bb")] };
const settle = (...answers: Attested[]) => settleCheck(mint, question, answers)[0];

test("spent takes f+1 guardians, and unspent takes t", () => {
  assert.equal(settle(says(0, true), says(1, true), says(2, false)), true);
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
    assert.throws(() => settle(says(0, true), second), { code: 721 });
  }
});

function says(
  guardian: number,
  answer: boolean,
  { nonce = question.nonce, key = question.keys[0]! } = {},
): Attested {
  const statement: Statement = {
    kind: "checked",
    value: { nonce, position: 1n, items: [{ key, answer }] },
  };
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
