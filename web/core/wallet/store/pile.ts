// The spendable notes that a purse has no present use for, kept outside its head.
//
// Where notes cost a fee the wallet does not merge them, so a till gains several with each sale. Receiving
// needs only a few of each denomination. Whatever spends, checks or counts on all notes calls `gather` first.

import { DENOMINATIONS, HEAD_NOTES_PER_DENOMINATION, PILE_PAGE_NOTES } from "../../limits.ts";
import { value } from "../plan/change.ts";
import type { Held, Purse } from "./purse.ts";

export interface Pile {
  pages: number;
  /** How many notes it has of each denomination. */
  counts: number[];
}

export function worthOfPile({ pile }: Pick<Purse, "pile">): bigint {
  return (pile?.counts ?? []).reduce((sum, count, it) => sum + BigInt(count) * value(it), 0n);
}

/** Makes `purse.notes` whole. */
export function gather(purse: Purse): Purse {
  const keys = Array.from({ length: purse.pile?.pages ?? 0 }, (_, page) => PAGE + page);
  purse.notes = [...(purse.past.get(keys) as Held[][]).flat(), ...purse.notes];
  for (const key of keys) purse.past.added.set(key, []);
  delete purse.pile;
  return purse;
}

/** Moves whole pages of the oldest spare notes out of `purse.notes`. */
export function pileUp(purse: Purse): void {
  const newer = Array<number>(DENOMINATIONS).fill(0);
  const isSpare = (note: Held) => newer[note.denomination]!++ >= HEAD_NOTES_PER_DENOMINATION;
  const spare = purse.notes.toReversed().filter(isSpare).reverse();
  const moved = spare.slice(0, spare.length - (spare.length % PILE_PAGE_NOTES));
  if (moved.length === 0) return;
  const pile = (purse.pile ??= { pages: 0, counts: Array<number>(DENOMINATIONS).fill(0) });
  for (let from = 0; from < moved.length; from += PILE_PAGE_NOTES)
    purse.past.added.set(PAGE + pile.pages++, moved.slice(from, from + PILE_PAGE_NOTES));
  for (const { denomination } of moved) pile.counts[denomination]!++;
  const gone = new Set(moved);
  purse.notes = purse.notes.filter((note) => !gone.has(note));
}

const PAGE = "pile/";
