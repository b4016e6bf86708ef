// Which counter, and so which tag and which secrets, a request gets. See "Counters" in `docs/wallet.md`.
//
// Two devices that gave one token the same counter would make the very same request, and both would
// be told that they were paid. So each device counts in a series of its own.

import { COUNTER_LEAD_MAX, SERIES_COUNT, SERIES_LENGTH } from "../limits.ts";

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

/** A restore must find it even if all before it were refused, so it stays near the last one filed. */
export function takeCounter(counters: Counters): number {
  const { nextCounter, filedCounter } = counters;
  const isHidden = filedCounter >= 0 && seriesOf(filedCounter) < seriesOf(nextCounter);
  const counter = Math.min(nextCounter, filedCounter + (isHidden ? 1 : COUNTER_LEAD_MAX));
  counters.nextCounter = counter + 1;
  return counter;
}

/** Our request with this counter is in the ledger. It may be from a series that we have left. */
export function markFiled(counters: Counters, counter: number): void {
  if (seriesOf(counter) !== seriesOf(counters.nextCounter)) return;
  counters.filedCounter = Math.max(counters.filedCounter, counter);
  counters.nextCounter = Math.max(counters.nextCounter, counter + 1);
}

/** Another request has this counter, so another device may share our series. */
export function giveWay(counters: Counters, counter: number): void {
  const ours = seriesOf(counters.nextCounter);
  // Staying in series 0 always leads to a free counter, even once no series is free.
  if (ours === 0) markFiled(counters, counter);
  else if (ours === seriesOf(counter)) Object.assign(counters, drawSeries(new Set([ours])));
}
