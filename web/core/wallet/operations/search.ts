// Finding the ledger's records of a wallet's requests, and what their outputs are.

import { atOnce, inParts } from "../../crew.ts";
import {
  COLLECTIONS_AT_ONCE_MAX,
  PART_KEYS_MIN,
  RESTORE_GAP_TAGS,
  SERIES_COUNT,
  SERIES_LENGTH,
} from "../../limits.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { tagSecretOf, takesCheques } from "../../protocol/fixed-tags.ts";
import type { Payee } from "../../protocol/locks.ts";
import { requestId } from "../../protocol/request.ts";
import type { Record } from "../../protocol/statements.ts";
import type { Context } from "../context.ts";
import { seriesOf } from "./counters.ts";
import { followUntil } from "./amendments.ts";
import { bodyIn, isOfPayment, NO_STAMP, nonceIn } from "./pointers.ts";
import { Outputs, seedsOf, type Fixed, type Outline } from "./outputs.ts";
import { saltsOfPage } from "./pages.ts";
import type { Held } from "../store/purse.ts";

/** An accepted request. */
export interface Recorded extends Outline {
  id: Hex;
  position: bigint;
  tag: Hex;
}

/** Unless it locked its notes to a payee, they have these serials. */
export interface Filed extends Recorded {
  serials: Hex[];
}

/** All but those that are `known`, and those of the series that is `skipped`. */
export function findRecords(
  context: Context,
  known: Filed[],
  since: bigint,
  skipped?: number,
): Promise<Filed[]> {
  return follow(context, countersToAsk(known, skipped), since, (it) => withSerials(context, it));
}

/** Those of all other series, without the serials, which take most of the time. */
export function recordsOutside(context: Context, series: number): Promise<Recorded[]> {
  return follow(context, countersToAsk([], series), 0n, async (round) => round);
}

/** Those of a series from this counter on. */
export function recordsFrom(context: Context, counter: number): Promise<Recorded[]> {
  return follow(context, span(counter, counter + RESTORE_GAP_TAGS), 0n, async (round) => round);
}

function countersToAsk(known: Recorded[], skipped: number | undefined): number[] {
  // No tag is shown before it must be: the guardians will know it when it is used.
  const ends = span(0, SERIES_COUNT).map((it) => (it ? it * SERIES_LENGTH + 1 : RESTORE_GAP_TAGS));
  const taken = new Set(known.flatMap(({ counter }) => counter ?? []));
  // The records of a series are in the order of their counters.
  for (const counter of taken) ends[seriesOf(counter)] = counter + 1 + RESTORE_GAP_TAGS;
  return ends
    .flatMap((end, series) => span(series * SERIES_LENGTH, end))
    .filter((counter) => seriesOf(counter) !== skipped && !taken.has(counter));
}

const span = (from: number, to: number) => Array.from({ length: to - from }, (_, i) => from + i);

/** The records under these counters, and all that come after them in their series. */
async function follow<T>(
  context: Context,
  counters: number[],
  since: bigint,
  complete: (round: Recorded[]) => Promise<T[]>,
): Promise<T[]> {
  const { secrets, gateways } = context;
  const filed: Promise<T[]>[] = [];
  while (counters.length > 0) {
    const keys = counters.map((counter) => secrets.tag(counter));
    const tags = await tagsOf(context, keys);
    const records = await gateways.records(tags, since);
    const round: Recorded[] = [];
    const [asked, hits] = [new Map<number, number>(), new Map<number, number>()];
    for (const [i, counter] of counters.entries()) {
      asked.set(seriesOf(counter), counter);
      const record = records[i];
      if (!record) continue;
      hits.set(seriesOf(counter), counter);
      round.push({ counter, ...recorded(tags[i]!, record) });
    }
    // The next round need not wait for these.
    filed.push(complete(round));
    counters = [...hits].flatMap(([series, last]) =>
      span(asked.get(series)! + 1, last + 1 + RESTORE_GAP_TAGS),
    );
  }
  return (await Promise.all(filed)).flat();
}

export function tagsOf({ crew }: Context, secrets: Hex[]): Promise<Hex[]> {
  return inParts(crew, secrets, PART_KEYS_MIN, (part) => crew.run("publicKeys", part));
}

export function recorded(tag: Hex, record: Record): Recorded {
  return { tag, ...record, ...record.acceptance };
}

/**
 * The records that these memos point to, but for those that are `known`. One that is not the wallet's own claim
 * has no serials, and may be its lock or somebody else's request.
 */
export async function findPointed(
  context: Context,
  memos: Map<Hex, Hex>,
  known: Recorded[],
  since: bigint,
): Promise<Filed[]> {
  const { secrets, gateways } = context;
  const locks = [...memos.values()].flatMap((memo) => {
    const payee = bodyIn(secrets, memo);
    return payee ? { payee, root: secrets.root(payee, nonceIn(memo)) } : [];
  });
  const inPerson = locks.filter(({ payee }) => payee.salt !== NO_STAMP);
  const tags = await tagsOf(
    context,
    inPerson.map(({ root }) => tagSecretOf(root)),
  );
  const taken = new Set(known.map(({ tag }) => tag));
  const places = new Map<Hex, Fixed>();
  // Any other key is no tag, and would show the guardians whom the member has paid.
  for (const lock of locks.filter(({ payee }) => payee.salt === NO_STAMP || takesCheques(payee)))
    places.set(lock.payee.key, { tag: lock.payee.key, lock });
  for (const [i, lock] of inPerson.entries()) places.set(tags[i]!, { tag: tags[i]!, lock });
  const salts = [...memos.values()].flatMap((memo) => saltsOfPage(secrets, memo));
  const paged = await tagsOf(
    context,
    salts.map((salt) => secrets.payee(salt)),
  );
  const asked = [...new Set([...places.keys(), ...paged])].filter((tag) => !taken.has(tag)).sort();
  const records = (await gateways.records(asked, since)).flatMap((record, i) =>
    record ? recorded(asked[i]!, record) : [],
  );
  const own = await memosOf(context, records);
  const isClaim = ({ tag }: Recorded) => bodyIn(secrets, own.get(tag))?.key === tag;
  const claims = records.filter(isClaim).map((it) => {
    const isKeyed = isOfPayment(bodyIn(secrets, own.get(it.tag))!);
    return { ...it, fixed: { tag: it.tag, ...(isKeyed && { isKeyed }) } };
  });
  const others = records.filter((it) => !isClaim(it) && places.has(it.tag));
  const placeOf = ({ tag }: Recorded): Fixed | undefined => {
    const [place, payee] = [places.get(tag), bodyIn(secrets, own.get(tag))];
    // The pointer to a key's tag has no room for the address, so the lock's own memo has it.
    if (!payee || place?.lock?.payee.salt !== NO_STAMP) return place;
    return { tag, lock: { payee, root: secrets.root(payee) }, isKeyed: true };
  };
  return [
    ...(await withSerials(context, claims)),
    ...others.map((it) => ({ ...it, fixed: placeOf(it), serials: [] })),
  ];
}

async function withSerials({ secrets, crew }: Context, records: Recorded[]): Promise<Filed[]> {
  const seeds = records.flatMap((record) => seedsOf(secrets, record));
  const serials = await inParts(crew, seeds, PART_KEYS_MIN, (part) => crew.run("serialsOf", part));
  let end = 0;
  return records.map((record) => ({
    ...record,
    serials: serials.slice(end, (end += record.denominations.length)),
  }));
}

/** The memos that these records have, by their tags. */
export async function memosOf(
  { gateways }: Context,
  records: Pick<Recorded, "tag" | "position">[],
): Promise<Map<Hex, Hex>> {
  const tags = records.map(({ tag }) => tag);
  const since = records.reduce((last, { position }) => (position > last ? position : last), 0n);
  const memos = await gateways.memos(tags, since);
  return new Map(memos.flatMap((memo, i) => (memo ? [[tags[i]!, memo]] : [])));
}

/** What a record's outputs are. One is `untraced` if it locked them to a payee that is not known. */
export type Found =
  | Locked
  | { record: Recorded; kind: "own"; notes: Held[] }
  | { record: Recorded; kind: "untraced" };

/** It has no notes if it is claimed. */
export interface Locked {
  record: Recorded;
  kind: "locked";
  notes?: Held[];
  payee: Payee;
  lacksMemo?: boolean;
}

/**
 * A record whose memo names no payee is tried with each of these. Outputs that are not locked have none.
 * Somebody else's request under a fixed tag is left out.
 */
export async function collectAll(
  context: Context,
  records: Recorded[],
  memos: Map<Hex, Hex>,
  payees: (Payee | undefined)[],
  isWanted: (serial: Hex) => boolean,
): Promise<Found[]> {
  const candidates = records.map((record) => {
    if (record.fixed) return { record, payees: [record.fixed.lock?.payee] };
    // A pointer has the same memo as a lock.
    const named = bodyIn(context.secrets, memos.get(record.tag));
    return { record, payees: named ? [named, undefined] : payees };
  });
  const found = await collectEach(context, candidates, { isWanted });
  return records.flatMap((record, i): Found | [] => {
    const it = found[i];
    if (record.fixed) return it ?? [];
    if (!it) return { kind: "untraced", record };
    return it.kind === "locked" ? { ...it, lacksMemo: !memos.has(record.tag) } : it;
  });
}

/** A record, and the payees to which it may have locked its outputs. */
export interface Candidate {
  record: Recorded;
  payees: (Payee | undefined)[];
}

interface Wishes {
  isWanted?: (serial: Hex) => boolean;
  evenIfClaimed?: boolean;
}

/** `collectEach` for one. */
export async function collect(
  context: Context,
  record: Recorded,
  payees: (Payee | undefined)[],
  wishes: Wishes,
): Promise<Found | undefined> {
  return (await collectEach(context, [{ record, payees }], wishes))[0];
}

/** What each record's outputs are, unless none of its payees gives its id. It asks about all locks together. */
export async function collectEach(
  context: Context,
  candidates: Candidate[],
  { isWanted, evenIfClaimed }: Wishes = {},
): Promise<(Found | undefined)[]> {
  const { gateways, mint } = context;
  const rebuilt = await atOnce(COLLECTIONS_AT_ONCE_MAX, candidates, (it) => rebuild(context, it));
  const largest = rebuilt.flatMap((it) => (it?.payee ? it.outputs.serials.slice(-1) : []));
  const claimed = await gateways.spent(evenIfClaimed ? [] : largest);
  return atOnce(COLLECTIONS_AT_ONCE_MAX, rebuilt, async (it): Promise<Found | undefined> => {
    if (!it) return undefined;
    const { record, payee, outputs } = it;
    const lock = payee && ({ kind: "locked", record, payee } as const);
    if (lock && claimed.has(outputs.serials.at(-1)!)) return lock;
    if (!lock && isWanted && !outputs.serials.some(isWanted))
      return { kind: "own", record, notes: [] };
    const open = (signatures: Hex[]) => outputs.open(mint, signatures, lock ? undefined : isWanted);
    const { notes } = await gateways.collect(outputs.summary, open);
    return lock ? { ...lock, notes } : { kind: "own", record, notes };
  });
}

/** Rebuilds the record's outputs for each of the payees in turn, until they give its id. */
async function rebuild(context: Context, { record, payees }: Candidate) {
  const { mint } = context;
  for (const payee of payees) {
    const outputs = await Outputs.of(context, record, payee);
    if (requestId(mint.id, outputs.summary) !== record.id) continue;
    await followUntil(context, () => mint.keysets.has(record.keyset));
    return { record, payee, outputs };
  }
  return undefined;
}
