// Settling a read from the guardians' answers. See "Reads" in `docs/protocol.md`.

import { bytesToHex } from "@noble/hashes/utils.js";
import { believe } from "../errors.ts";
import { bool, decode, list, option, type Codec, type Hex } from "./borsh.ts";
import type { Roster } from "./federation.ts";
import { Attested, isAttested, Record, type Statement } from "./statements.ts";

/** The serials or tags that were asked about, and the nonce that makes the answers fresh. */
export interface Question {
  nonce: Hex;
  keys: Hex[];
}

/** Whether each serial is spent. Throws if the answers leave any of them open. */
export function settleCheck(mint: Roster, question: Question, answers: Attested[]): boolean[] {
  return settle(mint, readingsIn(mint, question, answers, checked), question, bool);
}

/** The record under each tag, if any. Throws if the answers leave any of them open. */
export function settleFind(mint: Roster, question: Question, answers: Attested[]) {
  return settle(mint, readingsIn(mint, question, answers, found), question, option(Record));
}

/** `settleCheck` on the bytes that a gateway sent. */
export function readCheck(mint: Roster, question: Question, bytes: Uint8Array) {
  return settleCheck(mint, question, decode(list(Attested), bytes));
}

/** `settleFind` on the bytes that a gateway sent. */
export function readFind(mint: Roster, question: Question, bytes: Uint8Array) {
  return settleFind(mint, question, decode(list(Attested), bytes));
}

/** A position by which an honest guardian had the first `count` serials spent. Throws if the answers show none. */
export function readSpentBy(
  mint: Roster,
  question: Question,
  bytes: Uint8Array,
  count = 1,
): bigint {
  const positions = readingsIn(mint, question, decode(list(Attested), bytes), checked)
    .filter(({ items }) => items.slice(0, count).every(({ answer }) => answer))
    .map(({ position }) => position);
  believe(positions.length > mint.f, "too few guardians show it spent");
  return positions.sort((a, b) => Number(a - b))[mint.f]!;
}

/** A position at which an honest guardian had no record under each tag that has none, or null if all have one. */
export function readFreeAt(mint: Roster, question: Question, bytes: Uint8Array): bigint | null {
  const readings = readingsIn(mint, question, decode(list(Attested), bytes), found);
  const freeAt = settle(mint, readings, question, option(Record)).flatMap((record, index) => {
    if (record) return [];
    const positions = readings
      .filter(({ items }) => !items[index]!.answer)
      .map((it) => it.position);
    return positions.sort((a, b) => Number(b - a))[mint.f]!;
  });
  return freeAt.sort((a, b) => Number(a - b))[0] ?? null;
}

interface Reading<Answer> {
  nonce: Hex;
  position: bigint;
  items: { key: Hex; answer: Answer }[];
}

const checked = (it: Statement) => (it.kind === "checked" ? it.value : null);
const found = (it: Statement) => (it.kind === "found" ? it.value : null);

/** The genuine answers to this very question, one for each guardian. */
function readingsIn<Answer>(
  mint: Roster,
  { nonce, keys }: Question,
  answers: Attested[],
  readingOf: (statement: Statement) => Reading<Answer> | null,
): Reading<Answer>[] {
  believe(answers.length <= mint.n, "more answers than guardians");
  const byGuardian = new Map<number, Reading<Answer>>();
  for (const attested of answers) {
    const reading = readingOf(attested.statement);
    if (reading?.nonce !== nonce) continue;
    if (reading.items.map(({ key }) => key).join() !== keys.join()) continue;
    if (isAttested(mint, attested)) byGuardian.set(attested.attestation.header.guardian, reading);
  }
  return [...byGuardian.values()];
}

function settle<Answer>(
  mint: Roster,
  readings: Reading<Answer>[],
  { keys }: Question,
  codec: Codec<Answer>,
): Answer[] {
  return keys.map((_, index) => {
    const votes = new Map<Hex, { answer: Answer; count: number }>();
    for (const { items } of readings) {
      const { answer } = items[index]!;
      const form = bytesToHex(codec.write(answer));
      votes.set(form, { answer, count: (votes.get(form)?.count ?? 0) + 1 });
    }
    // "Yes" needs one honest guardian. "No" must include an honest signer of any receipt.
    const settled = [...votes.values()].find(
      ({ answer, count }) => count >= (answer ? mint.f + 1 : mint.t),
    );
    believe(settled, "too few guardians agree");
    return settled.answer;
  });
}
