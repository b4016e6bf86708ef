// A mint and its reserve in memory, whose ledger a test can read. It decides requests by the rules of
// `docs/protocol.md`, and takes their signatures on trust.

import assert from "node:assert/strict";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { JOBS, type Crew } from "../core/crew.ts";
import { Code } from "../core/errors.ts";
import { PAGE_NOTICES } from "../core/limits.ts";
import {
  Balance,
  Enrolled,
  Enrolment,
  Paid,
  Reserve,
  Transfer,
  Transfers,
  Verdict,
} from "../core/net/reserve.ts";
import { endorsed, extend, HeadReports, Link, reportedHead } from "../core/protocol/amendments.ts";
import type { Amendment, Seating } from "../core/protocol/amendments.ts";
import { bytes32, decode, decodeJson, list, struct, u32, u64, u8 } from "../core/protocol/borsh.ts";
import type { Codec, Hex, Value } from "../core/protocol/borsh.ts";
import {
  approved,
  beginningsOf,
  Eras,
  FIRST_ERA,
  resolved,
  type Motion,
} from "../core/protocol/eras.ts";
import { Federation } from "../core/protocol/federation.ts";
import { keysetId } from "../core/protocol/keysets.ts";
import { lock } from "../core/protocol/locks.ts";
import { expand, hashToG1, toG1, worth } from "../core/protocol/notes.ts";
import { Answer, inputsDigest, Issued, Request } from "../core/protocol/request.ts";
import { notesIn, requestId, Summary } from "../core/protocol/request.ts";
import { hash, publicKey, sign, Signature } from "../core/protocol/signing.ts";
import {
  Attested,
  AttestedDeposit,
  Receipt,
  STAMP,
  Statement,
} from "../core/protocol/statements.ts";
import type { Record, RestoreNotice } from "../core/protocol/statements.ts";
import { InviteText } from "../core/protocol/text.ts";
import { exampleKeyset, exampleMint, MINT_SECRETS, repeated } from "./example.ts";

export class MemoryMint {
  readonly federation: Federation;
  #lostKeysets = 0;
  #ends = 0;
  eras: Eras = [];
  /** That takes time, and `HASTY` does not look. */
  signsReceipts = false;
  readonly invite: string;
  /** By their tags. */
  readonly records = new Map<Hex, Record>();
  /** By their serials, which `HASTY` does not hide. */
  readonly issued = new Map<Hex, { denomination: number; tag: Hex; isLocked: boolean }>();
  /** For each spent serial and credited transfer, the id of the request that handed it in. */
  readonly spent = new Map<Hex, Hex>();
  /** Those that were made, by their ids. */
  readonly transfers = new Map<Hex, Transfer>();
  /** By their tags. */
  readonly memos = new Map<Hex, Hex>();
  readonly notices: RestoreNotice[] = [];
  readonly links: Uint8Array[] = [];
  /** The keys that sign for each seat. */
  secrets = GUARDIAN_SECRETS;
  /** What the reserve takes from a sender, on top of each transfer. */
  transferFee = 0n;
  /** Whether it issues no more notes. */
  isClosed = false;
  /** What is left to pay out once it is closed, if that may be too little. */
  left: bigint | undefined;
  /** The notes of the requests that it has refused for that reason. */
  readonly unpaid = new Set<Hex>();
  /** Keysets that are closed, with nothing outstanding. */
  readonly drained = new Set<Hex>();
  readonly #retired = new Set<Hex>();
  readonly #refusedTransfers = new Set<Hex>();
  readonly #balances = new Map<Hex, bigint>();
  #movements = 0n;
  /** What accepted losses have added to the position. */
  #leapt = 0n;

  constructor(noteFee = 0n) {
    const reserve = { identity: publicKey(RESERVE_SECRET), url: "reserve" };
    const charter = { ...EXAMPLE.file.charter, reserve, note_fee: noteFee };
    this.federation = new Federation({ ...EXAMPLE.file, charter });
    const { fingerprint } = this.federation;
    this.invite = InviteText.format({
      fingerprint,
      gateways: ["https://first", "https://second"],
      guardians: [],
    });
  }

  get #position(): bigint {
    return this.#leapt + BigInt(this.records.size);
  }

  /** Returns the way to give up all requests that come after now. */
  backUpLedger(): () => void {
    const [count, goBack] = [this.notices.length, backUp(this.records, this.spent, this.memos)];
    return () => {
      goBack();
      this.notices.length = count;
      this.#leapt += 10n ** 12n;
    };
  }

  /** Returns the way to take the reserve back to now. */
  backUpReserve(): () => void {
    return backUp(this.transfers, this.#balances);
  }

  balance(account: Hex): bigint {
    return this.#balances.get(account) ?? 0n;
  }

  link(amendment: Amendment, signers = [0, 1, 3]): Uint8Array {
    const digest = endorsed(this.federation, amendment);
    const endorsements = signers.map((guardian) => ({
      guardian,
      signature: sign(this.secrets[guardian]!, digest),
    }));
    return Link.write({ amendment, endorsements });
  }

  /** Returns the id of the new keyset. */
  announce(noteFee = this.federation.noteFee): Hex {
    const keyset = exampleKeyset(this.federation.keysets.count + this.#lostKeysets);
    this.#amend({ kind: "rotateKeys", value: { noteFee, noticeS: 3, overlapS: 0 } });
    this.#amend({ kind: "announceKeyset", value: { keyset, noteFee } });
    return keysetId(keyset);
  }

  rotate(noteFee?: bigint): Hex {
    const value = this.announce(noteFee);
    this.#retired.add(this.federation.keysets.active);
    this.#amend({ kind: "activateKeyset", value });
    this.#amend({ kind: "retireBefore", value });
    return value;
  }

  /** Seats a newcomer, and returns the leaver's secret. */
  replace(seat: number): Hex {
    const [{ guardians, noteFee }, leaver] = [this.federation, this.secrets[seat]!];
    const fits = (key: Hex) =>
      guardians.every(({ identity }, i) => i === seat || identity < key === i < seat);
    let secret = leaver;
    do secret = hash("newcomer", hexToBytes(secret));
    while (!fits(publicKey(secret)));
    const site = { peerAddress: "new:1", clientAddress: "new:2", url: `https://new-${seat}` };
    const newcomers = [{ name: `Newcomer ${seat}`, identity: publicKey(secret), ...site }];
    const seating = { seats: [seat], newcomers };
    const terms = { noteFee, noticeS: 3, overlapS: 0 };
    this.#amend({ kind: "changeRoster", value: { seating, terms } });
    this.#seat(seating);
    this.secrets = this.secrets.with(seat, secret);
    return leaver;
  }

  /** Seats one more guardian, whose key sorts first. All others get new numbers. */
  add(): void {
    let secret = this.secrets[0]!;
    do secret = hash("added", hexToBytes(secret));
    while (publicKey(secret) > this.federation.guardians[0]!.identity);
    const site = { peerAddress: "new:1", clientAddress: "new:2", url: "https://added" };
    const newcomers = [{ name: "Added", identity: publicKey(secret), ...site }];
    this.#seat({ seats: [], newcomers });
    this.secrets = [secret, ...this.secrets];
  }

  #seat(seating: Value<typeof Seating>): void {
    const handover = this.#resolve({
      kind: "handover",
      value: { end: this.#end("neither"), seating },
    });
    this.#amend({ kind: "seatGuardian", value: seating });
    this.eras = [...this.eras, handover];
  }

  /** As a signed restart does that goes back to before the first amendment. */
  loseAmendments(kind: "writesOff" | "neither" = "writesOff"): void {
    this.startImages([]);
    this.restart(kind);
  }

  /** Today's operators go back to the first era, whose operators then restart it. */
  revert(): void {
    const value = { ended: this.#end("neither").previous, resumed: 0 };
    this.startImages([...this.eras, this.#resolve({ kind: "revert", value })]);
    const previous = hash("reversion", bytes32.write(value.ended), u32.write(value.resumed));
    const end = { ...this.#end("writesOff"), previous };
    this.eras = [...this.eras, this.#resolve({ kind: "restart", value: end })];
  }

  /** As disk images do that are from before the first amendment, and have these eras. */
  startImages(eras: Eras): void {
    this.eras = eras;
    this.#lostKeysets += this.federation.keysets.count - 1;
    this.federation.forgetLinks();
    this.links.length = 0;
    this.secrets = GUARDIAN_SECRETS;
    this.#retired.clear();
  }

  /** With another `reserve`, it takes nothing that former guardians lack. */
  restart(kind: "writesOff" | "neither", reserve = RESERVE_SECRET): void {
    const end = this.#end(kind);
    const [previous, identity] = [publicKey(RESERVE_SECRET), publicKey(reserve)];
    const steps: Motion[] = [
      previous === identity
        ? { kind: "seal", value: end.previous }
        : { kind: "replaceReserve", value: { era: end.previous, previous, identity, url: "new" } },
      { kind: "restart", value: end },
    ];
    this.eras = [...this.eras, ...steps.map((it) => this.#resolve(it, reserve))];
  }

  #end(kind: "writesOff" | "neither") {
    const previous = beginningsOf(this.federation, this.eras).at(-1)?.era ?? FIRST_ERA;
    // Each restart is at another block than any handover.
    const height = BigInt(++this.#ends);
    return {
      previous,
      height,
      block: FIRST_ERA,
      position: 1n,
      head: FIRST_ERA,
      flags: { kind, value: {} },
    };
  }

  #resolve(motion: Motion, reserve = RESERVE_SECRET): Eras[0] {
    const digest = approved(this.federation, 1n, motion);
    const approve = (guardian: number) => ({
      guardian,
      number: 1n,
      signature: sign(this.secrets[guardian]!, digest),
    });
    const countersignature = sign(reserve, resolved(this.federation, motion));
    return {
      motion,
      approvals: [...Array(this.federation.t).keys()].map(approve),
      countersignature,
    };
  }

  headReports(nonce: Hex, signers = [0, 1, 3]): Uint8Array {
    const head = this.federation.chain.at(-1)?.id ?? this.federation.id;
    const digest = reportedHead(this.federation, nonce, head);
    const report = (guardian: number) => ({
      head,
      guardian,
      signature: sign(this.secrets[guardian]!, digest),
    });
    return HeadReports.write(signers.map(report));
  }

  #amend(change: Amendment["changes"][0]): void {
    const { chain, id } = this.federation;
    const link = this.link({ previous: chain.at(-1)?.id ?? id, changes: [change] });
    this.links.push(link);
    extend(this.federation, decode(Link, link));
  }

  answer(url: string, body: unknown): Uint8Array {
    const [party, path, account, query] = url.split("/");
    if (party === "reserve") {
      // Like a reserve of release 0.5, which keeps none.
      if (url.includes("/hints")) return new Uint8Array();
      if (path === "transfers") return this.#transfer(body as string);
      if (path === "members") return enrolled(body as string);
      if (path === "terms") return json({ faucet: true, transfer_fee: this.transferFee });
      if (path === "mints") return this.#paid(body as string);
      return query ? this.#page(account!, Number(query.split("=")[1])) : this.#balance(account!);
    }
    const bytes = body as Uint8Array;
    if (path === "federation") return json(this.federation.file);
    if (path === "ready") return json("ready");
    if (path === "amendments") return this.links[Number(account) - 1] ?? new Uint8Array();
    if (path === "head") return this.headReports(account!.split("?")[0]!);
    if (path?.split("?")[0] === "eras") return Eras.write(this.eras);
    if (path === "submit") return Answer.write(this.#submit(decode(Request, bytes)));
    if (path === "collect") return Issued.write(this.#issue(decode(Summary, bytes)));
    if (path === "attest-deposit") return this.#attest(decode(bytes32, bytes));
    if (path === "notices") return this.#list(bytes);
    const { nonce, keys } = decode(struct({ nonce: bytes32, keys: list(bytes32) }), bytes);
    const reading = <T>(find: (key: Hex) => T) => {
      const items = keys.map((key) => ({ key, answer: find(key) }));
      return { nonce, position: this.#position, items };
    };
    if (path === "recall")
      return Statement.write({
        kind: "recalled",
        value: reading((tag) => this.memos.get(tag) ?? null),
      });
    return Statement.write(
      path === "check"
        ? { kind: "checked", value: reading((serial) => this.spent.has(serial)) }
        : { kind: "found", value: reading((tag) => this.records.get(tag) ?? null) },
    );
  }

  #submit({ inputs, terms }: Request): ReturnType<typeof Answer.read> {
    const summary = { inputsDigest: inputsDigest(inputs), terms };
    const [id, { tag, keyset, outputs, payout }] = [requestId(this.federation.id, summary), terms];
    const notes = notesIn(inputs);
    const [handedIn, total, items] =
      inputs.kind === "deposit"
        ? [[inputs.value.fact.transfer], inputs.value.fact.amount, outputs.length + 1]
        : [notes.map(({ serial }) => serial), worth(notes), outputs.length];
    const noteFee = this.federation.keysets.feeOf(keyset);
    const overpaid = total - worth(outputs) - (payout?.amount ?? 0n) - noteFee * BigInt(items);
    const isWhole = total > 0n && new Set(handedIn).size === handedIn.length;
    assert(isWhole && overpaid >= 0n && overpaid <= noteFee, "the wallet sent an invalid request");

    if (this.records.get(tag)?.acceptance.id !== id) {
      const isSpent = handedIn.some((it) => this.spent.has(it));
      const isClosed = this.isClosed || this.drained.has(keyset);
      const isBarred = (isClosed || this.#retired.has(keyset)) && outputs.length > 0;
      const overdraws =
        worth(notes) > (this.left ?? total) || notes.some((it) => this.drained.has(it.keyset));
      const second = inputs.kind === "withSecondTag" ? inputs.value : undefined;
      const isTagUsed = this.records.has(tag) || (!!second && this.records.has(second.tag));
      if (isSpent || isTagUsed || isBarred || overdraws) {
        const barred = isClosed ? Code.keysetClosed : Code.keysetRetired;
        const closed = isBarred ? barred : Code.overdraft;
        const otherwise = isTagUsed ? Code.tagUsed : closed;
        const fact = { id, conflict: isSpent ? Code.spent : otherwise };
        if (fact.conflict === Code.overdraft) handedIn.forEach((it) => this.unpaid.add(it));
        const attestations = this.#sign({ kind: "refused", value: fact });
        return { kind: "refused", value: { fact, attestations } };
      }
      if (this.left !== undefined) this.left -= worth(notes);
      const acceptance = { id, position: this.#position + 1n, payout };
      const denominations = outputs.map(({ denomination }) => denomination);
      this.records.set(tag, { ...summary, acceptance, keyset, denominations });
      if (inputs.kind === "withMemo") this.memos.set(tag, inputs.value.memo);
      if (second) {
        const stub = { inputsDigest: "00".repeat(32), denominations: [] };
        this.records.set(second.tag, { ...this.records.get(tag)!, ...stub });
        for (const it of [tag, second.tag]) this.memos.set(it, second.memo);
      }
      if (inputs.kind === "restoring") {
        const id = hash("restore-notice", hexToBytes(tag)).slice(0, 32);
        this.notices.push({ id, mac: inputs.value.mac });
      }
      for (const it of handedIn) this.spent.set(it, id);
      for (const { denomination, blinded } of outputs)
        this.issued.set(blinded.slice(0, 64), {
          denomination,
          tag,
          isLocked: blinded.endsWith("1"),
        });
      if (payout) this.#move(this.federation.id, payout.account, payout.amount);
    }
    return { kind: "issued", value: this.#issue(summary) };
  }

  #list(bytes: Uint8Array): Uint8Array {
    const { nonce, page } = decode(struct({ nonce: bytes32, page: u32 }), bytes);
    const items = this.notices.slice(page * PAGE_NOTICES, (page + 1) * PAGE_NOTICES);
    const [count, position] = [BigInt(this.notices.length), this.#position];
    return Statement.write({ kind: "listed", value: { page, count, nonce, position, items } });
  }

  #paid(body: string): Uint8Array {
    const { id } = decode(Receipt, hexToBytes(JSON.parse(body))).fact;
    const requests = [...this.records.values()]
      .map((it) => it.acceptance.id)
      .filter((it) => it === id);
    const digest = hash("paid", Paid.write({ mint: this.federation.id, requests }));
    return json({ requests, signature: sign(RESERVE_SECRET, digest) });
  }

  #issue({ terms }: Summary): Issued {
    const fact = this.records.get(terms.tag)!.acceptance;
    const attestations = this.signsReceipts ? this.#sign({ kind: "accepted", value: fact }) : [];
    const receipt = { fact, attestations };
    return { receipt, signatures: terms.outputs.map(({ blinded }) => blinded) };
  }

  #attest(transfer: Hex): Uint8Array {
    const { amount, claim } = this.transfers.get(transfer)!;
    const fact = { transfer, amount, claim: claim! };
    const attestations = this.#sign({ kind: "deposited", value: fact });
    return AttestedDeposit.write({ fact, attestations });
  }

  #sign(statement: Statement): Attested["attestation"][] {
    const era = beginningsOf(this.federation, this.eras).length;
    const head = (era ? STAMP + bytesToHex(u32.write(era)) : "").padEnd(64, "0");
    const root = hash("leaf", Statement.write(statement));
    return this.secrets.slice(0, this.federation.t).map((secret, guardian) => {
      const signed = [hexToBytes(this.federation.domain), u8.write(guardian), u64.write(0n)];
      const signature = sign(secret, hash("bulletin", ...signed, hexToBytes(head + root)));
      return { header: { guardian, position: 0n, head }, path: [], signature };
    });
  }

  #transfer(body: string): Uint8Array {
    const { transfer } = decodeJson(struct({ transfer: Transfer, signature: Signature }), body);
    const id = new Reserve(undefined!, this.federation.charter.reserve).transferId(transfer);
    const { from, to, amount } = transfer;
    if (!this.transfers.has(id) && !this.#refusedTransfers.has(id)) {
      if (from && this.balance(from) < amount + this.transferFee) this.#refusedTransfers.add(id);
      else {
        this.transfers.set(id, transfer);
        this.#move(from, to, amount);
        if (from) this.#balances.set(from, this.balance(from) - this.transferFee);
      }
    }
    const refusal = this.transfers.has(id) ? null : "insufficient_funds";
    return signedByReserve("verdict", Verdict, { transfer: id, refusal });
  }

  #move(from: Hex | null, to: Hex, amount: bigint): void {
    if (from) this.#balances.set(from, this.balance(from) - amount);
    this.#balances.set(to, this.balance(to) + amount);
    this.#movements++;
  }

  #balance(account: Hex): Uint8Array {
    const [amount, length] = [this.balance(account), this.#movements];
    return signedByReserve("balance", Balance, { account, amount, length });
  }

  #page(account: Hex, after: number): Uint8Array {
    const all = [...this.transfers.values()].filter(({ from }) => from === account);
    const [transfers, length] = [all.slice(after, after + 256), this.#movements];
    const page = { account, after: BigInt(after), transfers, length };
    return signedByReserve("transfers", Transfers, page);
  }
}

/** A crew for this mint alone. It blinds nothing, believes every answer, and signs its own notes. */
export const HASTY: Crew = {
  size: 1,
  run: (async (job, ...values) => Reflect.apply(HASTY_JOBS[job], undefined, values)) as Crew["run"],
};

const HASTY_JOBS: typeof JOBS = {
  publicKeys: async (secrets) => secrets.map(knownKey),
  serialsOf: async (seeds) => seeds.map((seed) => knownKey(expand(seed).secret)),
  blindAll: async (outputs, keyset, payee) =>
    outputs.map(({ seed, denomination }) => {
      const { secret, factor } = expand(seed);
      const locked = payee && lock(payee, { keyset, denomination, nonce: secret });
      const serial = locked?.serial ?? knownKey(secret);
      const [hashed, blinded] = [{ x: 0n, y: 0n }, serial.padEnd(192, payee ? "1" : "0")];
      return { denomination, secret, serial, hashed, factor, blinded };
    }),
  unblindAll: (outputs) =>
    outputs.map(({ serial, key }) =>
      toG1(
        bls12_381.G1.Point.fromAffine(hashToG1(serial))
          .multiplyUnsafe(MINT_SECRETS.get(key)!)
          .toAffine(),
      ),
    ),
  areWitnessed: (notes) => notes.every(({ witness }) => witness === "00".repeat(64)),
  signAll: (signers) => signers.map(() => "00".repeat(64)),
  readCheck: (_mint, _question, bytes) => answersIn(bytes),
  readFind: (_mint, _question, bytes) => answersIn(bytes),
  readListedBy: (_mint, _question, bytes) => positionIn(bytes),
  readMemos: (_mint, _question, bytes) => answersIn(bytes),
  readNotices: (_mint, _question, bytes) => {
    const { kind, value } = decode(Statement, bytes);
    assert(kind === "listed");
    return { notices: value.items, count: Number(value.count), position: value.position };
  },
  readSpentBy: (_mint, _question, bytes) => positionIn(bytes),
  readFreeAt: (_mint, _question, bytes) =>
    answersIn(bytes).every(Boolean) ? null : positionIn(bytes),
  verifyKeyed: JOBS.verifyKeyed,
  verifyReceipt: () => {},
};

function backUp(...maps: Map<Hex, unknown>[]): () => void {
  const copies = maps.map((map) => new Map(map));
  return () =>
    maps.forEach((map, i) => {
      map.clear();
      for (const [key, value] of copies[i]!) map.set(key, value);
    });
}

function answersIn<T>(bytes: Uint8Array): T[] {
  const { items } = decode(Statement, bytes).value as unknown as { items: { answer: T }[] };
  return items.map(({ answer }) => answer);
}

function positionIn(bytes: Uint8Array): bigint {
  return (decode(Statement, bytes).value as { position: bigint }).position;
}

const keys = new Map<Hex, Hex>();

function knownKey(secret: Hex): Hex {
  return keys.get(secret) ?? keys.set(secret, publicKey(secret)).get(secret)!;
}

/** The member has no cash-out address but that at the counter, which is empty. */
function enrolled(body: string): Uint8Array {
  const enrolment = hash("reserve/enrolment", Enrolment.write(JSON.parse(body).statement));
  const none = { bank: null, cash_out: null, objection: null };
  const statement = { enrolment, reference: "RF00", counter: "0c".repeat(32), step: 1n, ...none };
  return signedByReserve("enrolled", Enrolled, statement);
}

function signedByReserve<T>(name: string, codec: Codec<T>, statement: T): Uint8Array {
  const signature = sign(RESERVE_SECRET, hash(`reserve/${name}`, codec.write(statement)));
  return json({ statement, signature });
}

export function json(value: unknown): Uint8Array {
  const text = JSON.stringify(value, (_, it) => (typeof it === "bigint" ? Number(it) : it));
  return new TextEncoder().encode(text);
}

const EXAMPLE = exampleMint();
const RESERVE_SECRET = repeated("05");
const GUARDIAN_SECRETS = EXAMPLE.charter.guardians.map(({ identity }) =>
  ["01", "02", "03", "04"].map(repeated).find((it) => publicKey(it) === identity)!,
);
