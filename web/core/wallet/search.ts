// Finding the ledger's records of a wallet's requests, and what their outputs are.

import { atOnce, inParts } from "../crew.ts";
import {
  COLLECTIONS_AT_ONCE_MAX,
  PART_KEYS_MIN,
  RESTORE_GAP_TAGS,
  SERIES_COUNT,
  SERIES_LENGTH,
} from "../limits.ts";
import type { Hex } from "../protocol/borsh.ts";
import type { Payee } from "../protocol/locks.ts";
import { requestId } from "../protocol/request.ts";
import type { Context } from "./context.ts";
import { seriesOf } from "./counters.ts";
import { followUntil } from "./following.ts";
import { couldBeLocked, nonceIn, payeeIn } from "./memos.ts";
import { Outputs, seedsOf, type Outline } from "./outputs.ts";
import type { Held } from "./purse.ts";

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
  const taken = new Set(known.map(({ counter }) => counter));
  // The records of a series are in the order of their counters.
  for (const counter of taken) ends[seriesOf(counter)] = counter + 1 + RESTORE_GAP_TAGS;
  return ends
    .flatMap((end, series) => span(series * SERIES_LENGTH, end))
    .filter((counter) => seriesOf(counter) !== skipped && !taken.has(counter));
}

const span = (from: number, to: number) => Array.from({ length: to - from }, (_, i) => from + i);

/** The records under these counters, and all that come after them in their series. */
async function follow<T>(
  { secrets, gateways, crew }: Context,
  counters: number[],
  since: bigint,
  complete: (round: Recorded[]) => Promise<T[]>,
): Promise<T[]> {
  const filed: Promise<T[]>[] = [];
  while (counters.length > 0) {
    const keys = counters.map((counter) => secrets.tag(counter));
    const tags = await inParts(crew, keys, PART_KEYS_MIN, (part) => crew.run("publicKeys", part));
    const records = await gateways.records(tags, since);
    const round: Recorded[] = [];
    const [asked, hits] = [new Map<number, number>(), new Map<number, number>()];
    for (const [i, counter] of counters.entries()) {
      asked.set(seriesOf(counter), counter);
      const record = records[i];
      if (!record) continue;
      hits.set(seriesOf(counter), counter);
      round.push({ counter, tag: tags[i]!, ...record, ...record.acceptance });
    }
    // The next round need not wait for these.
    filed.push(complete(round));
    counters = [...hits].flatMap(([series, last]) =>
      span(asked.get(series)! + 1, last + 1 + RESTORE_GAP_TAGS),
    );
  }
  return (await Promise.all(filed)).flat();
}

async function withSerials({ secrets, crew }: Context, records: Recorded[]): Promise<Filed[]> {
  const seeds = records.flatMap((record) => seedsOf(secrets, record));
  const serials = await inParts(crew, seeds, PART_KEYS_MIN, (part) => crew.run("serialsOf", part));
  return records.map((record) => ({
    ...record,
    serials: serials.splice(0, record.denominations.length),
  }));
}

/** The memos that these records have, by their tags. */
export async function memosOf(
  { gateways }: Context,
  records: Pick<Recorded, "tag" | "denominations" | "position">[],
): Promise<Map<Hex, Hex>> {
  const tags = records.filter((it) => couldBeLocked(it.denominations)).map(({ tag }) => tag);
  const since = records.reduce((last, { position }) => (position > last ? position : last), 0n);
  const memos = await gateways.memos(tags, since);
  return new Map(memos.flatMap((memo, i) => (memo ? [[tags[i]!, memo]] : [])));
}

/** The nonces of the memos under these tags. */
export async function noncesUnder(context: Context, tags: Hex[]): Promise<Hex[]> {
  const records = await context.gateways.records(tags);
  const filed = records.flatMap((it, i) => (it ? { tag: tags[i]!, ...it, ...it.acceptance } : []));
  return [...(await memosOf(context, filed)).values()].map(nonceIn);
}

/** What a record's outputs are. One is `untraced` if it locked them to a payee that is not known. */
export type Found = { record: Recorded } & (
  | { kind: "own"; notes: Held[] }
  /** It has no notes if it is claimed. */
  | { kind: "locked"; notes?: Held[]; payee: Payee; lacksMemo: boolean }
  | { kind: "untraced" }
);

/** A record whose memo names no payee is tried with each of these. Outputs that are not locked have none. */
export async function collectAll(
  context: Context,
  records: Recorded[],
  memos: Map<Hex, Hex>,
  payees: (Payee | undefined)[],
  isWanted: (serial: Hex) => boolean,
): Promise<Found[]> {
  const { gateways, mint, secrets } = context;
  await followUntil(context, () => records.every(({ keyset }) => mint.keysets.has(keyset)));
  return atOnce(COLLECTIONS_AT_ONCE_MAX, records, async (record): Promise<Found> => {
    const memo = memos.get(record.tag);
    const named = payeeIn(secrets, memo);
    for (const payee of named ? [named] : payees) {
      const outputs = await Outputs.of(context, record, payee);
      if (requestId(mint.id, outputs.summary) !== record.id) continue;
      const lock = payee && ({ kind: "locked", record, payee, lacksMemo: !memo } as const);
      if (lock && (await gateways.spent(outputs.serials.slice(-1))).size > 0) return lock;
      const open = (signatures: Hex[]) =>
        outputs.open(mint, signatures, lock ? undefined : isWanted);
      const { notes } = await gateways.collect(outputs.summary, open);
      return lock ? { ...lock, notes } : { kind: "own", record, notes };
    }
    return { kind: "untraced", record };
  });
}
