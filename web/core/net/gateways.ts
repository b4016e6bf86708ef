// The mint, as its gateways show it. Nothing is returned that has not been verified.

import { believe, Code, Problem } from "../errors.ts";
import { READ_ITEMS_MAX, READS_AT_ONCE_MAX } from "../limits.ts";
import {
  bytes32,
  decode,
  decodeJson,
  list,
  random32,
  struct,
  type Hex,
} from "../protocol/borsh.ts";
import { Federation, FederationFile } from "../protocol/federation.ts";
import { settleCheck, settleFind, type Question } from "../protocol/readings.ts";
import { Answer, inputsDigest, Issued, Request, requestId, Summary } from "../protocol/request.ts";
import {
  Attested,
  AttestedDeposit,
  verifyDeposit,
  verifyReceipt,
  verifyRefusal,
} from "../protocol/statements.ts";
import type { Deposit, Receipt, Record } from "../protocol/statements.ts";
import { InviteText } from "../protocol/text.ts";
import { ask, utf8, type Connection } from "./http.ts";

/** Turns blind signatures into notes, or throws. A gateway that sends bad ones is passed over. */
type Open<Notes> = (blindSignatures: Hex[]) => Notes;

export interface Accepted<Notes> {
  receipt: Receipt;
  notes: Notes;
}

export class Gateways {
  constructor(
    readonly connection: Connection,
    readonly mint: Federation,
    readonly urls: string[],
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
        const mint = new Federation(decodeJson(FederationFile, utf8(answer)));
        believe(mint.fingerprint === fingerprint, "another federation's file");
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
    return this.#post("/submit", Request.write(request), (bytes) => {
      const answer = decode(Answer, bytes);
      if (answer.kind === "issued") return this.#accepted(summary, answer.value, open);
      verifyRefusal(this.mint, answer.value, requestId(this.mint.id, summary));
      return { conflict: answer.value.fact.conflict };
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
    const answers = await this.#read("/check", sorted, settleCheck);
    return new Set(sorted.filter((_, i) => answers[i]));
  }

  records(tags: Hex[]): Promise<(Record | null)[]> {
    return this.#read("/find", tags, settleFind);
  }

  /** Throws unless a quorum answers. It is asked before money is tied up in a request. */
  async ping(): Promise<void> {
    await this.#read("/check", [random32()], settleCheck);
  }

  async #read<T>(
    path: string,
    keys: Hex[],
    settle: (m: Federation, q: Question, a: Attested[]) => T[],
  ) {
    const pages: T[][] = [];
    let next = 0;
    const work = async () => {
      for (let page; (page = next++) * READ_ITEMS_MAX < keys.length;) {
        const question = {
          nonce: random32(),
          keys: keys.slice(page * READ_ITEMS_MAX, (page + 1) * READ_ITEMS_MAX),
        };
        const verify = (bytes: Uint8Array) =>
          settle(this.mint, question, decode(list(Attested), bytes));
        pages[page] = await this.#post(path, Read.write(question), verify);
      }
    };
    await Promise.all(Array.from({ length: READS_AT_ONCE_MAX }, work));
    return pages.flat() as T[];
  }

  #accepted<Notes>(summary: Summary, { receipt, signatures }: Issued, open: Open<Notes>) {
    verifyReceipt(this.mint, receipt, requestId(this.mint.id, summary), summary.terms.payout);
    believe(signatures.length === summary.terms.outputs.length, "a wrong number of signatures");
    return { receipt, notes: open(signatures) };
  }

  #post<T>(path: string, body: Uint8Array, verify: (answer: Uint8Array) => T): Promise<T> {
    return ask(this.connection, this.urls, { path, body, verify });
  }
}

const Read = struct({ nonce: bytes32, keys: list(bytes32) });
