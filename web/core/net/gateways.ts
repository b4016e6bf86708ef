// The mint, as its gateways show it. Nothing is returned that has not been verified.

import { ALONE, atOnce, type Crew } from "../crew.ts";
import { believe, Code, Problem } from "../errors.ts";
import {
  FEDERATION_BYTES_MAX,
  SHORT_TIMEOUT_PARTS,
  PAGE_NOTICES,
  READ_ITEMS_MAX,
  READS_AT_ONCE_MAX,
  SURVEY_TIMEOUT_MS,
} from "../limits.ts";
import {
  amendmentId,
  extend,
  HeadReports,
  type HeadAnswers,
  Link,
  verifyLink,
} from "../protocol/amendments.ts";
import { bytes32, decode, list, random32, struct, u32, type Hex } from "../protocol/borsh.ts";
import { Eras } from "../protocol/eras.ts";
import { pinnedBy, type Federation } from "../protocol/federation.ts";
import type { Listing, Question, ReadKind } from "../protocol/readings.ts";
import { Answer, inputsDigest, Issued, Request, requestId, Summary } from "../protocol/request.ts";
import { AttestedDeposit, verifyDeposit, verifyRefusal } from "../protocol/statements.ts";
import type { Deposit, Receipt, Record } from "../protocol/statements.ts";
import { InviteText } from "../protocol/text.ts";
import { ask, utf8, type Call, type Connection, type Fetch } from "./http.ts";
import { checkUrl } from "./routes.ts";

/** Turns blind signatures into notes, or throws. A gateway that sends bad ones is passed over. */
export type Open<Notes> = (blindSignatures: Hex[]) => Promise<Notes>;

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
    for (const url of gateways) checkUrl(url);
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
    const { inputs, terms } = request;
    const summary = { inputsDigest: inputsDigest(inputs), terms };
    let isAccepted = false;
    const call: Call<Accepted<Notes> | { conflict: number }> = {
      path: "/submit",
      body: Request.write(request),
      delays: request.terms.payout
        ? [Code.payoutsBacklogged, Code.paused]
        : inputs.kind === "deposit"
          ? [Code.paused]
          : [],
      // A former roster may have attested the deposit. The request's id does not cover who did.
      mend: async (fetch, code) => {
        if (code === undefined) return this.#follow(fetch);
        if (code !== Code.unattestedDeposit || inputs.kind !== "deposit") return;
        await this.#follow(fetch);
        // If it was accepted already, a new reserve may leave nobody able to attest it again.
        const [record] = await this.records([terms.tag]);
        if (record?.acceptance.id === requestId(this.mint.id, summary)) {
          [isAccepted, call.path, call.body] = [true, "/collect", Summary.write(summary)];
          return;
        }
        const { fact } = inputs.value;
        const value = this.#attested(fact, await fetch(attestation(fact)));
        call.body = Request.write({ ...request, inputs: { kind: "deposit", value } });
      },
      verify: async (bytes) => {
        if (isAccepted) return this.#accepted(summary, decode(Issued, bytes), open);
        const answer = decode(Answer, bytes);
        if (answer.kind === "issued") return this.#accepted(summary, answer.value, open);
        verifyRefusal(this.mint.roster, answer.value, requestId(this.mint.id, summary));
        return { conflict: answer.value.fact.conflict };
      },
    };
    return ask(this.connection, this.urls, call);
  }

  /** Fetches the notes of a request that was accepted earlier. */
  collect<Notes>(summary: Summary, open: Open<Notes>): Promise<Accepted<Notes>> {
    const verify = (bytes: Uint8Array) => this.#accepted(summary, decode(Issued, bytes), open);
    return this.#post("/collect", Summary.write(summary), verify);
  }

  attest(deposit: Deposit): Promise<AttestedDeposit> {
    return this.#ask({
      ...attestation(deposit),
      delays: [Code.paused],
      verify: (bytes) => this.#attested(deposit, bytes),
    });
  }

  #attested(deposit: Deposit, bytes: Uint8Array): AttestedDeposit {
    const attested = decode(AttestedDeposit, bytes);
    verifyDeposit(this.mint, attested, deposit);
    return attested;
  }

  /** An answer that does not verify may bear a newcomer's signature, and will at the next try. */
  #ask<T>(call: Call<T>): Promise<T> {
    const mend = async (fetch: Fetch, code?: number) => {
      if (code === undefined) await this.#follow(fetch);
    };
    return ask(this.connection, this.urls, { ...call, mend });
  }

  /** Takes the links that one gateway has. The wallet's next write stores them. */
  async #follow(fetch: Fetch): Promise<void> {
    for (;;) {
      const count = this.mint.chain.length;
      const bytes = await fetch({ path: `/amendments/${count + 1}`, mayBeAbsent: true });
      if (bytes.length === 0) return;
      const link = decode(Link, bytes);
      verifyLink(this.mint, count, link);
      extend(this.mint, link);
    }
  }

  /** A gateway can withhold the next amendment, but not forge one. */
  nextLink(known?: "exists"): Promise<Link | undefined> {
    const patienceMs = this.connection.patienceMs / (known ? 1 : SHORT_TIMEOUT_PARTS);
    // Even a gateway that is cut off from the mint can say "none", so that earns it no place at the front.
    return this.#nextLinkAt([...this.urls], patienceMs, known);
  }

  /** The same, from any gateway that has it. Each of them sees the member's address. */
  async anyNextLink(): Promise<Link | undefined> {
    const patienceMs = Math.min(this.connection.patienceMs, SURVEY_TIMEOUT_MS);
    const answers = this.urls.map((url) => this.#nextLinkAt([url], patienceMs));
    for (const answer of await Promise.allSettled(answers))
      if (answer.status === "fulfilled" && answer.value) return answer.value;
    return Promise.any(answers).catch(() => answers[0]);
  }

  /** The guardians' fresh word on their last amendment, if the gateway lacks the wallet's last. */
  async rivalHeads(): Promise<HeadAnswers | undefined> {
    const { mint, urls } = this;
    const patienceMs = Math.min(this.connection.patienceMs, SURVEY_TIMEOUT_MS);
    const [connection, last] = [{ ...this.connection, patienceMs }, mint.chain.at(-1)];
    if (!last) return undefined;
    const hasIt = await ask(connection, urls, {
      path: `/amendments/${mint.chain.length}`,
      mayBeAbsent: true,
      verify: (bytes) => bytes.length > 0 && amendmentId(decode(Link, bytes).amendment) === last.id,
    });
    if (hasIt) return undefined;
    const nonce = random32();
    return ask(connection, urls, {
      path: `/head/${nonce}`,
      verify: (bytes) => ({ nonce, reports: decode(HeadReports, bytes) }),
    });
  }

  /** The same question again, for which the gateway waits until it has more reports than these. */
  moreHeads({ nonce, reports }: HeadAnswers): Promise<HeadAnswers> {
    return this.#askPatiently(`/head/${nonce}?over=${reports.length}`, (bytes) => ({
      nonce,
      reports: decode(HeadReports, bytes),
    }));
  }

  /** Only their form is checked. */
  eras(): Promise<Eras> {
    return this.#askPatiently("/eras", (bytes) => decode(Eras, bytes));
  }

  /** The same, for which a gateway need ask no guardian if it has the handover of this roster. */
  erasUpTo(roster: number): Promise<Eras> {
    const patienceMs = Math.min(this.connection.patienceMs, SURVEY_TIMEOUT_MS);
    return ask({ ...this.connection, patienceMs }, this.urls, {
      path: `/eras?roster=${roster}`,
      mayBeAbsent: true,
      verify: (bytes) => (bytes.length === 0 ? [] : decode(Eras, bytes)),
    });
  }

  /** The gateway may wait for a slow guardian, and the wallet cannot pay without the answer. */
  #askPatiently<T>(path: string, verify: (bytes: Uint8Array) => T): Promise<T> {
    const patienceMs = Math.min(this.connection.patienceMs, 3 * SURVEY_TIMEOUT_MS);
    return ask({ ...this.connection, patienceMs }, this.urls, { path, verify });
  }

  #nextLinkAt(urls: string[], patienceMs: number, known?: "exists"): Promise<Link | undefined> {
    const count = this.mint.chain.length;
    return ask({ ...this.connection, patienceMs }, urls, {
      path: `/amendments/${count + 1}`,
      mayBeAbsent: !known,
      verify: (bytes) => {
        if (bytes.length === 0 && !known) return undefined;
        const link = decode(Link, bytes);
        verifyLink(this.mint, count, link);
        return link;
      },
    });
  }

  /** The question is the same for all wallets that have read as far. */
  notices(page: number): Promise<Listing> {
    const question = { nonce: random32(), page };
    return this.#post("/notices", List.write(question), (bytes) =>
      this.crew.run("readNotices", this.mint.roster, question, bytes),
    );
  }

  /** Those of the serials that are spent. They are sorted first, so that their order says nothing. */
  async spent(serials: Hex[]): Promise<Set<Hex>> {
    const sorted = serials.toSorted();
    const answers = await this.#check(sorted);
    return new Set(sorted.filter((_, i) => answers[i]));
  }

  /**
   * The same as `spent`, as of the first `count` restore notices or later. Those who call a notice's
   * notes unspent may be behind those who have listed it, or cheat.
   */
  async spentAfterNotices(serials: Hex[], count: number): Promise<Set<Hex>> {
    const { crew, mint } = this;
    const pages = pagesOf(serials.toSorted(), READ_ITEMS_MAX);
    const spent = await atOnce(READS_AT_ONCE_MAX, pages, (keys) => {
      const end = { nonce: random32(), page: Math.floor(count / PAGE_NOTICES) };
      const question = { nonce: random32(), keys };
      let listedBy: bigint | undefined;
      // As in `#freeAfter`, one gateway answers both, and the lowest position counts.
      return this.#ask({
        before: { path: "/notices", body: List.write(end) },
        path: "/check",
        body: Read.write(question),
        verify: async (checked, listed) => {
          const position = await crew.run("readListedBy", mint.roster, end, listed!, count);
          if (listedBy === undefined || position < listedBy) listedBy = position;
          await this.#believeSince(listedBy, "checked", question, checked);
          const answers = await crew.run("readCheck", mint.roster, question, checked);
          return keys.filter((_, i) => answers[i]);
        },
      });
    });
    return new Set(spent.flat());
  }

  /** A tag that has no record had none at the position `since`. */
  records(tags: Hex[], since = 0n): Promise<(Record | null)[]> {
    return this.#read("/find", tags, async (question, bytes) => {
      await this.#believeSince(since, "found", question, bytes);
      return this.crew.run("readFind", this.mint.roster, question, bytes);
    });
  }

  /** Of a tag that is known to be taken. Guardians that show none are behind. */
  async recordOf(tag: Hex): Promise<Record> {
    const [record] = await this.#read("/find", [tag], async (question, bytes) => {
      const [found] = await this.crew.run("readFind", this.mint.roster, question, bytes);
      believe(found, "some guardians are behind");
      return [found];
    });
    return record!;
  }

  /** A tag that has no memo had none at the position `since`. */
  memos(tags: Hex[], since: bigint): Promise<(Hex | null)[]> {
    return this.#read("/recall", tags, async (question, bytes) => {
      await this.#believeSince(since, "recalled", question, bytes);
      return this.crew.run("readMemos", this.mint.roster, question, bytes);
    });
  }

  async #believeSince(
    since: bigint,
    kind: ReadKind,
    question: Question,
    bytes: Uint8Array,
  ): Promise<void> {
    if (since === 0n) return;
    const freeAt = await this.crew.run("readFreeAt", this.mint.roster, question, bytes, kind);
    believe(freeAt === null || freeAt >= since, "some guardians are behind");
  }

  /**
   * Whether the tag was still free when the note was spent. If not, it has a record now. Positions are
   * compared, since with a leaver among the cheats two quorums may share no honest guardian.
   */
  async isFreeAfter(spent: Hex, tag: Hex): Promise<boolean> {
    return (await this.#freeAfter([spent], tag)) !== null;
  }

  /**
   * A position by which all these notes were spent. An honest guardian has reached it, so no cheat can
   * have the wallet wait for it in vain.
   */
  async spentBy(spent: Set<Hex>): Promise<bigint> {
    const pages = pagesOf([...spent].sort(), READ_ITEMS_MAX - 1);
    const positions = await atOnce(READS_AT_ONCE_MAX, pages, (page) =>
      this.#freeAfter(page, random32()),
    );
    return positions.reduce<bigint>((last, it) => (it !== null && it > last ? it : last), 0n);
  }

  /** A position at which an honest guardian had these notes spent and the tag free, unless that has a record. */
  #freeAfter(spent: Hex[], tag: Hex): Promise<bigint | null> {
    const { crew, mint } = this;
    // The last takes t answers to settle, so a cheat's false position is not one of only f+1.
    const notes = { nonce: random32(), keys: [...spent, random32()] };
    const question = { nonce: random32(), keys: [tag] };
    let spentBy: bigint | undefined;
    // One gateway answers both, so a position that is too high is a miss of the one that gave it.
    return this.#ask({
      before: { path: "/check", body: Read.write(notes) },
      path: "/find",
      body: Read.write(question),
      async verify(found, checked) {
        const position = await crew.run("readSpentBy", mint.roster, notes, checked!, spent.length);
        // The lowest counts, so that a slow guardian need not catch up with a busy mint.
        if (spentBy === undefined || position < spentBy) spentBy = position;
        const freeAt = await crew.run("readFreeAt", mint.roster, question, found);
        believe(freeAt === null || freeAt >= spentBy, "some guardians are behind");
        return freeAt === null ? null : spentBy;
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
    const questions = pagesOf(keys, READ_ITEMS_MAX).map((keys) => ({ nonce: random32(), keys }));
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
    return this.#ask({ path, body, verify });
  }
}

function attestation({ transfer }: Deposit) {
  return { path: "/attest-deposit", body: bytes32.write(transfer) };
}

export function pagesOf(keys: Hex[], size: number): Hex[][] {
  const length = Math.ceil(keys.length / size);
  return Array.from({ length }, (_, page) => keys.slice(page * size, (page + 1) * size));
}

const List = struct({ nonce: bytes32, page: u32 });
const Read = struct({ nonce: bytes32, keys: list(bytes32) });
