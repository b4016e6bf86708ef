// Settling a read from the guardians' answers. See "Reads" in `docs/protocol.md`.

import { bytesToHex } from "@noble/hashes/utils.js";
import { believe } from "../errors.ts";
import { PAGE_NOTICES } from "../limits.ts";
import { bool, decode, list, option, type Codec, type Hex } from "./borsh.ts";
import type { Roster } from "./federation.ts";
import { Attested, isAttested, Memo, Record, RestoreNotice, type Statement } from "./statements.ts";

/** The serials or tags that were asked about, and the nonce that makes the answers fresh. */
export interface Question {
  nonce: Hex;
  keys: Hex[];
}

export type ReadKind = "checked" | "found" | "recalled";

export interface PageQuestion {
  nonce: Hex;
  page: number;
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

/** The memo under each tag, if any. Throws if the answers leave any of them open. */
export function readMemos(mint: Roster, question: Question, bytes: Uint8Array): (Hex | null)[] {
  const readings = readingsIn(mint, question, decode(list(Attested), bytes), recalled);
  return settle(mint, readings, question, option(Memo));
}

/** A position by which an honest guardian had the first `count` serials spent. Throws if the answers show none. */
export function readSpentBy(
  mint: Roster,
  question: Question,
  bytes: Uint8Array,
  count = 1,
): bigint {
  const readings = readingsIn(mint, question, decode(list(Attested), bytes), checked);
  return reachedBy(
    mint,
    readings.filter(({ items }) => items.slice(0, count).every(({ answer }) => answer)),
  );
}

/** A position at which an honest guardian had nothing under each key that has nothing, or null if all have something. */
export function readFreeAt(
  mint: Roster,
  question: Question,
  bytes: Uint8Array,
  kind: ReadKind = "found",
): bigint | null {
  const readings = readingsIn<unknown>(
    mint,
    question,
    decode(list(Attested), bytes),
    { checked, found, recalled }[kind],
  );
  const codec = { checked: bool, found: option(Record), recalled: option(Memo) }[kind];
  const freeAt = settle<unknown>(mint, readings, question, codec).flatMap((record, index) => {
    if (record) return [];
    const positions = readings
      .filter(({ items }) => !items[index]!.answer)
      .map((it) => it.position);
    return positions.sort((a, b) => Number(b - a))[mint.f]!;
  });
  return freeAt.sort((a, b) => Number(a - b))[0] ?? null;
}

/** A page of restore notices, and a length that their list has reached. The list ends on a page that is not full. */
export interface Listing {
  notices: RestoreNotice[];
  count: number;
  /** An honest guardian has reached it. */
  position: bigint;
}

/** Throws unless the answers settle the whole page, or all up to the end of the list. */
export function readNotices(mint: Roster, question: PageQuestion, bytes: Uint8Array): Listing {
  const listings = listingsIn(mint, question, bytes);
  const notices: RestoreNotice[] = [];
  while (notices.length < PAGE_NOTICES) {
    const answers = listings.map(({ items }) => items[notices.length] ?? null);
    const notice = agreed(mint, answers, option(RestoreNotice));
    if (!notice) break;
    notices.push(notice);
  }
  const counts = listings.map(({ count }) => Number(count)).sort((a, b) => b - a);
  const positions = listings.map(({ position }) => position).sort((a, b) => Number(b - a));
  return { notices, count: counts[mint.f]!, position: positions[mint.f]! };
}

/** A position by which an honest guardian had `count` notices. Throws if the answers show none. */
export function readListedBy(
  mint: Roster,
  question: PageQuestion,
  bytes: Uint8Array,
  count: number,
): bigint {
  return reachedBy(
    mint,
    listingsIn(mint, question, bytes).filter((it) => it.count >= count),
  );
}

function listingsIn(
  mint: Roster,
  { nonce, page }: PageQuestion,
  bytes: Uint8Array,
): Extract<Statement, { kind: "listed" }>["value"][] {
  return genuine(mint, decode(list(Attested), bytes), ({ kind, value }) =>
    kind === "listed" && value.nonce === nonce && value.page === page ? value : null,
  );
}

/** The lowest position that is not below that of some honest guardian among these. */
function reachedBy(mint: Roster, readings: { position: bigint }[]): bigint {
  believe(readings.length > mint.f, "too few guardians show it");
  return readings.map(({ position }) => position).sort((a, b) => Number(a - b))[mint.f]!;
}

interface Reading<Answer> {
  nonce: Hex;
  position: bigint;
  items: { key: Hex; answer: Answer }[];
}

const checked = (it: Statement) => (it.kind === "checked" ? it.value : null);
const recalled = (it: Statement) => (it.kind === "recalled" ? it.value : null);
const found = (it: Statement) => (it.kind === "found" ? it.value : null);

/** The genuine answers to this very question, one for each guardian. */
function readingsIn<Answer>(
  mint: Roster,
  { nonce, keys }: Question,
  answers: Attested[],
  readingOf: (statement: Statement) => Reading<Answer> | null,
): Reading<Answer>[] {
  return genuine(mint, answers, (statement) => {
    const reading = readingOf(statement);
    if (reading?.nonce !== nonce) return null;
    return reading.items.map(({ key }) => key).join() === keys.join() ? reading : null;
  });
}

/** What `read` makes of the statements that are truly signed, one for each guardian. */
function genuine<T>(
  mint: Roster,
  answers: Attested[],
  read: (statement: Statement) => T | null,
): T[] {
  believe(answers.length <= mint.n, "more answers than guardians");
  const byGuardian = new Map<number, T>();
  for (const attested of answers) {
    const said = read(attested.statement);
    if (said && isAttested(mint, attested))
      byGuardian.set(attested.attestation.header.guardian, said);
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
    const answers = readings.map(({ items }) => items[index]!.answer);
    return agreed(mint, answers, codec);
  });
}

function agreed<Answer>(mint: Roster, answers: Answer[], codec: Codec<Answer>): Answer {
  const votes = new Map<Hex, { answer: Answer; count: number }>();
  for (const answer of answers) {
    const form = bytesToHex(codec.write(answer));
    votes.set(form, { answer, count: (votes.get(form)?.count ?? 0) + 1 });
  }
  // "No" must include an honest signer of any receipt. "Yes" must outnumber f cheats and a leaver.
  const settled = [...votes.values()].find(({ count }) => count >= mint.t);
  believe(settled, "too few guardians agree");
  return settled.answer;
}
