// Keeping the notes of an overdrawn keyset apart, since one of them gets a whole request refused.

import type { Hex } from "../../protocol/borsh.ts";
import { notesIn } from "../../protocol/request.ts";
import type { Draft } from "./draft.ts";
import type { Held, Purse } from "../store/purse.ts";

/** Error 204 does not say which of a request's keysets is overdrawn. */
export interface Overdrafts {
  /** Each was the only one that could have caused it. */
  certain: Hex[];
  /** The others that could have, in the order in which they are to be tried. */
  suspected: Hex[];
}

export function noteOverdraft(purse: Purse, { inputs, keyset, denominations }: Draft): void {
  const { certain = [], suspected = [] } = purse.overdrafts ?? {};
  const causes = new Set(notesIn(inputs).map((note) => note.keyset));
  // Had the keyset of its outputs been closed, the error would have been 203.
  if (denominations.length > 0 && causes.size > 1) causes.delete(keyset);
  if (certain.some((it) => causes.has(it))) return;
  const all = [...new Set([...suspected, ...causes])];
  // They take turns in last place, so that each is left out of some later request.
  const first = all.find((it) => causes.has(it) && (it !== keyset || suspected.includes(it)));
  const blamed = first ?? keyset;
  const others = all.filter((it) => it !== blamed);
  purse.overdrafts =
    causes.size === 1
      ? { certain: [...certain, blamed], suspected: others }
      : { certain, suspected: [...others, blamed] };
}

export function isOverdrawn({ overdrafts }: Purse, { keyset }: Held): boolean {
  return overdrafts?.certain.includes(keyset) ?? false;
}

/** The notes that nothing speaks against, and then those of each other keyset, the worst last. None is empty. */
export function bySoundness({ overdrafts }: Purse, notes: Held[]): Held[][] {
  const doubted = overdrafts ? [...overdrafts.suspected, ...overdrafts.certain] : [];
  return [
    notes.filter(({ keyset }) => !doubted.includes(keyset)),
    ...doubted.map((it) => notes.filter(({ keyset }) => keyset === it)),
  ].filter(({ length }) => length > 0);
}
