// Who does the curve arithmetic. A restore has many seconds of it, which a crew can share among cores.

import { verifyKeyed } from "./protocol/notes.ts";
import { blindAll, serialsOf, unblindAll } from "./protocol/outputs.ts";
import {
  readCheck,
  readFind,
  readFreeAt,
  readListedBy,
  readMemos,
  readNotices,
  readSpentBy,
} from "./protocol/readings.ts";
import { areWitnessed, signAll } from "./protocol/request.ts";
import { publicKeys } from "./protocol/signing.ts";
import { verifyReceipt } from "./protocol/statements.ts";

/** Each takes and returns plain data, and touches nothing else. So it can run anywhere. */
export const JOBS = {
  areWitnessed,
  blindAll,
  publicKeys,
  readCheck,
  readFind,
  readFreeAt,
  readListedBy,
  readMemos,
  readNotices,
  readSpentBy,
  serialsOf,
  signAll,
  unblindAll,
  verifyKeyed,
  verifyReceipt,
};
export type Job = keyof typeof JOBS;
export type Result<J extends Job> = Promise<Awaited<ReturnType<(typeof JOBS)[J]>>>;

export interface Crew {
  /** How many jobs it can do at once. */
  readonly size: number;
  run<J extends Job>(job: J, ...values: Parameters<(typeof JOBS)[J]>): Result<J>;
}

/** Does each job on the caller's thread. */
export const ALONE: Crew = {
  size: 1,
  run: (async (job, ...values) => Reflect.apply(JOBS[job], undefined, values)) as Crew["run"],
};

/** Shares out items for which `work` gives one result each. No part is smaller than is worth sending. */
export async function inParts<Item, Done>(
  crew: Crew,
  items: Item[],
  countMin: number,
  work: (part: Item[]) => Promise<Done[]>,
): Promise<Done[]> {
  const count = Math.max(1, Math.min(crew.size, Math.floor(items.length / countMin)));
  const edge = (part: number) => Math.round((part * items.length) / count);
  const parts = Array.from({ length: count }, (_, i) => items.slice(edge(i), edge(i + 1)));
  return (await Promise.all(parts.map(work))).flat() as Done[];
}

/** `work` on each item, with only so many under way. After one has failed, no more are begun. */
export async function atOnce<Item, Done>(
  countMax: number,
  items: Item[],
  work: (item: Item) => Promise<Done>,
): Promise<Done[]> {
  const results: Done[] = [];
  let next = 0;
  const carryOn = async () => {
    for (let i; (i = next++) < items.length;) results[i] = await work(items[i]!);
  };
  await Promise.all(Array.from({ length: countMax }, carryOn)).finally(() => (next = items.length));
  return results;
}
