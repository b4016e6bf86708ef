// A purse as records, so that no call reads or writes more for a longer history. See `docs/formats.md`.
//
// One record, the head, has the notes at hand and the operations that are still open. Each ended operation and each
// serial that the wallet has had is a record of its own. A transaction fetches those that it asks for.

import { extend, type Link } from "../../protocol/amendments.ts";
import type { Hex } from "../../protocol/borsh.ts";
import type { Payee } from "../../protocol/locks.ts";
import type { Federation } from "../../protocol/federation.ts";
import { digestOf, type Terms } from "../../protocol/payments.ts";
import { hasPaidNobody, type Operation } from "../operation.ts";
import { gather, pileUp } from "./pile.ts";
import type { Purse } from "./purse.ts";
import type { Get, Records } from "./kinds.ts";

/** Of a head, and of a whole purse. Whoever changes what is stored raises it, and adds a step to `store/migrate.ts`. */
export const VERSION = 4;
export const HEAD = "purse";
export const FILE = "federation";
export const FINDINGS = "findings/";

/** A purse with all of its past, as a `Store` keeps it. An operation's number is its place in the list. */
export interface WholePurse extends Omit<Purse, "past" | "pile" | "unclaimedInPast" | "linkCount"> {
  version: typeof VERSION;
  /** The serial of every note that this wallet has had, and the nonces of the memos that it has recalled. */
  seen: Set<Hex>;
  links?: Link[];
  kept?: Kept[];
  /** The records in which an unfinished search has its answers. */
  searched?: [string, unknown][];
}

/** A request that the wallet has made to be paid in person. */
export interface Kept {
  request: string;
  terms: Terms;
  timeMs: number;
  /** The purse's `salt` and `timesOvertaken` then. After a restore, another device may have taken its payment. */
  owner: string;
  /** The numbers of the operations that have taken a token for it. */
  parts?: number[];
}

/** What a purse has outside its head. It can be used only in the transaction that has read the purse. */
export class Past {
  /** What is to be written. */
  readonly added: Records = new Map();

  constructor(
    private readonly stored: Get = (keys) => keys.map(() => undefined),
    readonly file?: Purse["file"],
  ) {}

  get(keys: string[]): unknown[] {
    return this.stored(keys).map((value, i) => this.added.get(keys[i]!) ?? value);
  }
}

/** The names by which an operation is found. Only locks, and payments for one request, can have the same at once. */
export const NAME = {
  /** Of the operation that took this token. */
  received: (tokenId: Hex) => `received/${tokenId}`,
  /** Of the unclaimed payment whose `serials` begin with this one. */
  sent: (serial: Hex) => `sent/${serial}`,
  transfer: (nonce: Hex) => `transfer/${nonce}`,
  /** Of the payment for the request with this digest, unless that has come to nothing. */
  paid: (digest: Hex) => `paid/${digest}`,
  /** Of a lock or a cheque, unless that has failed. */
  locked: ({ salt, key }: Payee, amount: bigint) => `locked/${salt}${key}/${amount}`,
  /** Of the payment that pays this wallet's own request, likewise. */
  answered: (digest: Hex) => `answered/${digest}`,
};

export function nextNumber({ operations }: Pick<Purse, "operations">): number {
  return (operations.at(-1)?.number ?? -1) + 1;
}

/** It must exist. It joins `purse.operations`, so a change to it is written. */
export function operationAt(purse: Purse, number: number): Operation {
  return operationsAt(purse, [number])[0]!;
}

/** Those from the number `start` up to `end`, as far as there are any. */
export function operationsBetween(purse: Purse, start: number, end = Infinity): Operation[] {
  const first = Math.max(start, 0);
  const length = Math.min(end, nextNumber(purse)) - first;
  return operationsAt(
    purse,
    Array.from({ length }, (_, i) => first + i),
  );
}

export function operationsNamed(purse: Purse, names: string[]): (Operation | undefined)[] {
  const numbers = purse.past.get(names).filter((it) => it !== undefined);
  // An entry of the index is never deleted, so its operation may have lost that name since.
  operationsAt(purse, numbers as number[]);
  const named = new Map(purse.operations.flatMap((it) => namesOf(it).map((name) => [name, it])));
  return names.map((name) => named.get(name));
}

/** Those that the wallet has never had a note of. */
export function unseen({ past }: Purse, serials: Hex[]): Set<Hex> {
  const marks = past.get(serials.map((serial) => SEEN + serial));
  return new Set(serials.filter((_, i) => !marks[i]));
}

/** Whether one of the wallet's own memos has this stamp, tag or nonce. It keeps those beside the serials. */
export function isMarked(purse: Purse, mark: Hex): boolean {
  return unseen(purse, [mark]).size === 0;
}

export function keptRequests({ past }: Purse, salts: Hex[]): (Kept | undefined)[] {
  return past.get(salts.map((salt) => REQUEST + salt)) as (Kept | undefined)[];
}

export function keepRequest({ past }: Purse, kept: Kept): void {
  past.added.set(REQUEST + kept.terms.payee.salt, kept);
}

export function markSeen({ past }: Purse, serials: Iterable<Hex>, isSeen = true): void {
  for (const serial of serials) past.added.set(SEEN + serial, isSeen);
}

/**
 * Gives the mint and the purse the links that only the other has. Each transaction begins so. A tab therefore
 * knows every keyset that another has used, and no draft or note is stored without its keyset.
 */
export function shareLinks(purse: Purse, mint: Federation): void {
  const { chainCuts = 0 } = purse;
  if (mint.chainCuts !== chainCuts) mint.forgetLinks();
  mint.chainCuts = chainCuts;
  for (const link of linksFrom(purse, mint.chain.length)) extend(mint, link);
  for (const { link } of mint.chain.slice(purse.linkCount)) {
    addLink(purse, link);
    if (link.amendment.changes.some(({ kind }) => kind === "activateKeyset"))
      purse.isKeysetClosed = false;
    if (purse.linkCount === purse.amendments?.length) delete purse.amendments;
  }
  const isLater = (mint.handover?.roster ?? 0) > (purse.handover?.roster ?? 0);
  const handover = isLater ? mint.handover : purse.handover;
  if (handover) mint.handover = purse.handover = handover;
}

/** Stores these links in place of the purse's. Each tab's mint takes them with its next transaction. */
export function replaceLinks(purse: Purse, links: Link[]): void {
  purse.chainCuts = (purse.chainCuts ?? 0) + 1;
  purse.isKeysetClosed = false;
  delete purse.linkCount;
  delete purse.handover;
  for (const link of links) addLink(purse, link);
}

/** The purse in records of today's version. */
export function load(get: Get): Purse | undefined {
  const [head, file] = get([HEAD, FILE]) as [Head | undefined, Purse["file"]];
  if (!head) return undefined;
  const { version: _, ...fields } = head;
  return { ...fields, file, past: new Past(get, file) };
}

/** The records that have changed. The newest operation stays in the head, where it tells the next number. */
export function save(purse: Purse): Records {
  pileUp(purse);
  const { past, file, ...fields } = purse;
  const records = new Map(past.added);
  const head: Head = { ...fields, version: VERSION, operations: [] };
  for (const operation of fields.operations) {
    if (isOpen(operation) || operation === fields.operations.at(-1)) {
      head.operations.push(operation);
      continue;
    }
    records.set(OPERATION + operation.number, operation);
    for (const name of namesOf(operation)) records.set(name, operation.number);
    if (operation.status === "unclaimed") head.unclaimedInPast++;
  }
  if (file !== past.file) records.set(FILE, file);
  return records.set(HEAD, head);
}

export function split(whole: WholePurse): Records {
  const { version: _, seen, links = [], kept = [], searched = [], ...fields } = whole;
  const purse = { ...fields, unclaimedInPast: 0, past: new Past() };
  markSeen(purse, seen);
  for (const link of links) addLink(purse, link);
  for (const request of kept) keepRequest(purse, request);
  for (const [key, page] of searched) purse.past.added.set(key, page);
  return save(purse);
}

export function unite(records: Records): WholePurse {
  const purse = gather(load(getFrom(records))!);
  operationsBetween(purse, 0);
  const { past: _, unclaimedInPast: __, linkCount, ...fields } = purse;
  const marks = [...records.keys()].filter((key) => key.startsWith(SEEN) && records.get(key));
  const seen = new Set(marks.map((key) => key.slice(SEEN.length)));
  const kept = [...records].flatMap(([key, it]) => (key.startsWith(REQUEST) ? (it as Kept) : []));
  return {
    ...fields,
    version: VERSION,
    seen,
    ...(kept.length > 0 && { kept }),
    ...(purse.findings && { searched: [...records].filter(([key]) => key.startsWith(FINDINGS)) }),
    ...(linkCount && { links: linksFrom(purse, 0) }),
  };
}

export function getFrom(records: Records): Get {
  return (keys) => keys.map((key) => records.get(key));
}

type Head = Omit<Purse, "past" | "file"> & { version: typeof VERSION };

const OPERATION = "operation/";
const SEEN = "seen/";
const LINK = "link/";
const REQUEST = "request/";

function linksFrom({ past, linkCount = 0 }: Purse, start: number): Link[] {
  const keys = Array.from({ length: linkCount - start }, (_, i) => LINK + (start + i + 1));
  return past.get(keys) as Link[];
}

function addLink(purse: Purse, link: Link): void {
  purse.linkCount = (purse.linkCount ?? 0) + 1;
  purse.past.added.set(LINK + purse.linkCount, link);
}

/** Whether the balance, the backup or `resume` needs it. */
function isOpen({
  status,
  notes,
  lacksMemo,
  isUndelivered,
  refused,
  unanswered,
}: Operation): boolean {
  if (status === "unclaimed") return !!(lacksMemo || isUndelivered);
  return (
    status === "pending" || status === "offered" || notes.length > 0 || !!(refused || unanswered)
  );
}

function namesOf(operation: Operation): string[] {
  const { tokenId, serials, transfer, request, asked, problem, cheque, amount } = operation;
  const payee = cheque ? request!.terms.payee : operation.payee;
  return [
    request && !hasPaidNobody(operation) ? NAME.paid(digestOf(request.terms)) : undefined,
    payee && !hasPaidNobody(operation) ? NAME.locked(payee, amount) : undefined,
    asked && !problem ? NAME.answered(digestOf(asked)) : undefined,
    tokenId && NAME.received(tokenId),
    serials?.[0] && NAME.sent(serials[0]),
    // One that was refused may have been made all the same.
    transfer &&
      (operation.status !== "failed" || operation.refused) &&
      NAME.transfer(transfer.nonce),
  ].filter((name) => typeof name === "string");
}

function operationsAt(purse: Purse, numbers: number[]): Operation[] {
  const loaded = new Map(purse.operations.map((it) => [it.number, it]));
  const missing = [...new Set(numbers)].filter((number) => !loaded.has(number));
  for (const operation of purse.past.get(missing.map((it) => OPERATION + it)) as Operation[]) {
    loaded.set(operation.number, operation);
    purse.operations.push(operation);
    if (operation.status === "unclaimed") purse.unclaimedInPast--;
  }
  purse.operations.sort((a, b) => a.number - b.number);
  return numbers.map((number) => loaded.get(number)!);
}
