// Which counter, and so which tag and which secrets, a request gets. See "Counters" in `docs/wallet.md`.
//
// A tag serves one request, so each device counts in a series of its own and keeps off the others'.
//
// A payer who causes enough refusals forces a counter to be used again, and recognizes that request.
// It must never be one that names the member's account or hands in the member's own notes.

import {
  COUNTER_GAP_MAX,
  FRESH_COUNTERS_MIN,
  OWN_COUNTER_GAP_MAX,
  SERIES_COUNT,
  SERIES_LENGTH,
  SHARED_COUNTER_STEP,
} from "../../limits.ts";

export interface Counters {
  nextCounter: number;
  /** The highest counter whose tag is known to be in the ledger, or the one before the series. */
  filedCounter: number;
}

export const seriesOf = (counter: number) => Math.floor(counter / SERIES_LENGTH);

export function startOf(series: number): Counters {
  return { nextCounter: series * SERIES_LENGTH, filedCounter: series * SERIES_LENGTH - 1 };
}

/** The start of a random series that is not taken. Series 0 is left to the first device. */
export function drawSeries(taken: Set<number>): Counters {
  const all = Array.from({ length: SERIES_COUNT - 1 }, (_, i) => i + 1);
  const free = all.filter((series) => !taken.has(series));
  return startOf(free[crypto.getRandomValues(new Uint32Array(1))[0]! % free.length] ?? 0);
}

/** The counter for a request whose inputs are the member's alone. No contested request gets it. */
export function takeOwn(counters: Counters): number {
  const counter = Math.min(counters.nextCounter, last(counters, OWN_COUNTER_GAP_MAX));
  return pass(counters, ownFrom(counter));
}

/**
 * The counter for a payment's next request, once that of its last is in the ledger. It is the same in
 * every copy of the purse, whatever else they have done, and in whichever series.
 */
export function takeAfter(counters: Counters, previous: number): number {
  const counter = ownFrom(previous + 1);
  return seriesOf(counter) === seriesOf(counters.nextCounter) ? pass(counters, counter) : counter;
}

/** The counter for a request whose inputs someone else can spend first. */
export function takeContested(counters: Counters): number {
  const [{ nextCounter }, end] = [counters, last(counters, COUNTER_GAP_MAX)];
  return pass(counters, nextCounter <= end ? nextCounter : end - (end % SHARED_COUNTER_STEP));
}

/** Whether a token must be seen to be unspent before it may use a counter. */
export function areScarce(counters: Counters): boolean {
  return last(counters, COUNTER_GAP_MAX) - counters.nextCounter + 1 < FRESH_COUNTERS_MIN;
}

/** Whether the counter is of this device's series, and past all that it knows to be in the ledger. */
export function isUnfiled({ nextCounter, filedCounter }: Counters, counter: number): boolean {
  return seriesOf(counter) === seriesOf(nextCounter) && counter > filedCounter;
}

/** The highest of this device's series that is known to be in the ledger. */
export function lastFiled({ nextCounter, filedCounter }: Counters): number | undefined {
  return seriesOf(filedCounter) === seriesOf(nextCounter) ? filedCounter : undefined;
}

/** A request with this counter is in the ledger. It may be from a series that we have left. */
export function markFiled(counters: Counters, counter: number): void {
  if (seriesOf(counter) !== seriesOf(counters.nextCounter)) return;
  counters.filedCounter = Math.max(counters.filedCounter, counter);
  counters.nextCounter = Math.max(counters.nextCounter, counter + 1);
}

/** The first from `counter` on that contested requests do not share. */
function ownFrom(counter: number): number {
  const isShared = counter % SHARED_COUNTER_STEP === 0 && counter % SERIES_LENGTH !== 0;
  return isShared ? counter + 1 : counter;
}

function pass(counters: Counters, counter: number): number {
  counters.nextCounter = Math.max(counters.nextCounter, counter + 1);
  return counter;
}

/** A restore must find this counter even if all before it were refused. */
function last({ nextCounter, filedCounter }: Counters, gap: number): number {
  const isHidden = filedCounter >= 0 && seriesOf(filedCounter) < seriesOf(nextCounter);
  return filedCounter + 1 + (isHidden ? 0 : gap);
}
