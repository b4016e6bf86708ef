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
  return settle(mint, question, answers, bool, (it) => (it.kind === "checked" ? it.value : null));
}

/** The record under each tag, if any. Throws if the answers leave any of them open. */
export function settleFind(mint: Roster, question: Question, answers: Attested[]) {
  const reading = (it: Statement) => (it.kind === "found" ? it.value : null);
  return settle(mint, question, answers, option(Record), reading);
}

/** `settleCheck` on the bytes that a gateway sent. */
export function readCheck(mint: Roster, question: Question, bytes: Uint8Array) {
  return settleCheck(mint, question, decode(list(Attested), bytes));
}

/** `settleFind` on the bytes that a gateway sent. */
export function readFind(mint: Roster, question: Question, bytes: Uint8Array) {
  return settleFind(mint, question, decode(list(Attested), bytes));
}

function settle<Answer>(
  mint: Roster,
  { nonce, keys }: Question,
  answers: Attested[],
  codec: Codec<Answer>,
  readingOf: (statement: Statement) => { nonce: Hex; items: { key: Hex; answer: Answer }[] } | null,
): Answer[] {
  believe(answers.length <= mint.n, "more answers than guardians");
  const byGuardian = new Map<number, Answer[]>();
  for (const attested of answers) {
    const reading = readingOf(attested.statement);
    if (reading?.nonce !== nonce) continue;
    if (reading.items.map(({ key }) => key).join() !== keys.join()) continue;
    if (!isAttested(mint, attested)) continue;
    byGuardian.set(
      attested.attestation.header.guardian,
      reading.items.map(({ answer }) => answer),
    );
  }
  return keys.map((_, index) => {
    const votes = new Map<Hex, { answer: Answer; count: number }>();
    for (const all of byGuardian.values()) {
      const answer = all[index] as Answer;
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
