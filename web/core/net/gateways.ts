// The mint, as its gateways show it. Nothing is returned that has not been verified.

import { ALONE, atOnce, type Crew } from "../crew.ts";
import { believe, Code, Problem } from "../errors.ts";
import { FEDERATION_BYTES_MAX, READ_ITEMS_MAX, READS_AT_ONCE_MAX } from "../limits.ts";
import { bytes32, decode, list, random32, struct, type Hex } from "../protocol/borsh.ts";
import { pinnedBy, type Federation } from "../protocol/federation.ts";
import type { Question } from "../protocol/readings.ts";
import { Answer, inputsDigest, Issued, Request, requestId, Summary } from "../protocol/request.ts";
import { AttestedDeposit, verifyDeposit, verifyRefusal } from "../protocol/statements.ts";
import type { Deposit, Receipt, Record } from "../protocol/statements.ts";
import { InviteText } from "../protocol/text.ts";
import { ask, utf8, type Connection } from "./http.ts";

/** Turns blind signatures into notes, or throws. A gateway that sends bad ones is passed over. */
type Open<Notes> = (blindSignatures: Hex[]) => Promise<Notes>;

export interface Accepted<Notes> {
  receipt: Receipt;
  notes: Notes;
}

export class Gateways {
  constructor(
    readonly connection: Connection,
    readonly mint: Federation,
    readonly urls: string[],
    readonly crew: Crew = ALONE,
  ) {}

  /** Fetches the federation file that the invite code pins. */
  static async invitedBy(connection: Connection, inviteText: string): Promise<Gateways> {
    const { fingerprint, gateways } = InviteText.parse(inviteText);
    if (gateways.length === 0) {
      throw new Problem(
        Code.senselessText,
        "This invite names no gateway, and a browser needs one.",
      );
    }
    const mint = await ask(connection, gateways, {
      path: "/federation",
      verify(answer) {
        believe(answer.length <= FEDERATION_BYTES_MAX, "it is too long");
        const mint = pinnedBy(fingerprint, utf8(answer));
        believe(mint !== undefined, "another federation's file");
        return mint;
      },
    });
    return new Gateways(connection, mint, gateways);
  }

  /** Returns the new notes with their receipt, or the conflict that a final refusal names. */
  submit<Notes>(
    request: Request,
    open: Open<Notes>,
  ): Promise<Accepted<Notes> | { conflict: number }> {
    const summary = { inputsDigest: inputsDigest(request.inputs), terms: request.terms };
    const call = {
      path: "/submit",
      body: Request.write(request),
      hasPayout: !!request.terms.payout,
    };
    return ask(this.connection, this.urls, {
      ...call,
      verify: async (bytes) => {
        const answer = decode(Answer, bytes);
        if (answer.kind === "issued") return this.#accepted(summary, answer.value, open);
        verifyRefusal(this.mint, answer.value, requestId(this.mint.id, summary));
        return { conflict: answer.value.fact.conflict };
      },
    });
  }

  /** Fetches the notes of a request that was accepted earlier. */
  collect<Notes>(summary: Summary, open: Open<Notes>): Promise<Accepted<Notes>> {
    const verify = (bytes: Uint8Array) => this.#accepted(summary, decode(Issued, bytes), open);
    return this.#post("/collect", Summary.write(summary), verify);
  }

  attest(deposit: Deposit): Promise<AttestedDeposit> {
    return this.#post("/attest-deposit", bytes32.write(deposit.transfer), (bytes) => {
      const attested = decode(AttestedDeposit, bytes);
      verifyDeposit(this.mint, attested, deposit);
      return attested;
    });
  }

  /** Those of the serials that are spent. They are sorted first, so that their order says nothing. */
  async spent(serials: Hex[]): Promise<Set<Hex>> {
    const sorted = serials.toSorted();
    const answers = await this.#check(sorted);
    return new Set(sorted.filter((_, i) => answers[i]));
  }

  records(tags: Hex[]): Promise<(Record | null)[]> {
    return this.#read("/find", tags, (question, bytes) =>
      this.crew.run("readFind", this.mint.roster, question, bytes),
    );
  }

  /**
   * Whether the tag was still free when the note was spent. If not, it has a record now. "Spent" takes
   * only f+1 guardians, so the t that then show no record may all be behind them, or cheat.
   */
  async isFreeAfter(spent: Hex, tag: Hex): Promise<boolean> {
    const { crew, mint } = this;
    // The second takes t answers to settle, so a cheat's false position is not one of only f+1.
    const note = { nonce: random32(), keys: [spent, random32()] };
    const question = { nonce: random32(), keys: [tag] };
    let spentBy: bigint | undefined;
    // One gateway answers both, so a position that is too high is a miss of the one that gave it.
    return ask(this.connection, this.urls, {
      before: { path: "/check", body: Read.write(note) },
      path: "/find",
      body: Read.write(question),
      async verify(found, checked) {
        const position = await crew.run("readSpentBy", mint.roster, note, checked!);
        // The lowest counts, so that a slow guardian need not catch up with a busy mint.
        if (spentBy === undefined || position < spentBy) spentBy = position;
        const freeAt = await crew.run("readFreeAt", mint.roster, question, found);
        believe(freeAt === null || freeAt >= spentBy, "some guardians are behind");
        return freeAt !== null;
      },
    });
  }

  /** Throws unless a quorum answers. It is asked before money is tied up in a request. */
  async ping(): Promise<void> {
    await this.#check([random32()]);
  }

  #check(serials: Hex[]): Promise<boolean[]> {
    return this.#read("/check", serials, (question, bytes) =>
      this.crew.run("readCheck", this.mint.roster, question, bytes),
    );
  }

  async #read<T>(
    path: string,
    keys: Hex[],
    settle: (question: Question, bytes: Uint8Array) => Promise<T[]>,
  ) {
    const questions = Array.from(
      { length: Math.ceil(keys.length / READ_ITEMS_MAX) },
      (_, page) => ({
        nonce: random32(),
        keys: keys.slice(page * READ_ITEMS_MAX, (page + 1) * READ_ITEMS_MAX),
      }),
    );
    const pages = await atOnce(READS_AT_ONCE_MAX, questions, (question) =>
      this.#post(path, Read.write(question), (bytes) => settle(question, bytes)),
    );
    return pages.flat() as T[];
  }

  async #accepted<Notes>(summary: Summary, { receipt, signatures }: Issued, open: Open<Notes>) {
    const [{ outputs, payout }, id] = [summary.terms, requestId(this.mint.id, summary)];
    believe(signatures.length === outputs.length, "a wrong number of signatures");
    const verified = this.crew.run("verifyReceipt", this.mint.roster, receipt, id, payout);
    const [, notes] = await Promise.all([verified, open(signatures)]);
    return { receipt, notes };
  }

  #post<T>(
    path: string,
    body: Uint8Array,
    verify: (answer: Uint8Array) => T | Promise<T>,
  ): Promise<T> {
    return ask(this.connection, this.urls, { path, body, verify });
  }
}

const Read = struct({ nonce: bytes32, keys: list(bytes32) });
