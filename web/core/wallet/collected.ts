// Which of an overtaken wallet's tokens were collected before the restore. See "Overtaken" in `docs/wallet.md`.

import { RESTORE_GAP_TAGS, SERIES_COUNT, SERIES_LENGTH, TOKEN_SUMS_MAX } from "../limits.ts";
import type { Hex } from "../protocol/borsh.ts";
import { worth } from "../protocol/notes.ts";
import { publicKey } from "../protocol/signing.ts";
import type { Context } from "./context.ts";
import { takeOwn } from "./counters.ts";
import type { Operation } from "./operation.ts";
import { coins } from "./plan.ts";
import type { Held, Purse } from "./purse.ts";
import { span } from "./search.ts";

/** The spent tokens that the restore with these notices did not take. What it took beyond the balance tells. */
export async function collectedBefore(
  context: Context,
  purse: Purse,
  ids: Hex[],
): Promise<Operation[]> {
  const { store, gateways } = context;
  const tokens: Operation[] = [];
  for await (const it of store.scan(purse.notices.operationsOvertaken)) {
    if (it.kind === "overtaken" || it.kind === "gone" || it.status === "elsewhere") return [];
    if (it.kind === "send" && it.status === "unclaimed") tokens.push(it);
  }
  if (tokens.length === 0) return [];
  const serials = [purse, ...tokens].flatMap(({ notes }) => notes.map(({ serial }) => serial));
  const [spent, taken] = await Promise.all([
    gateways.spentAfterNotices(serials, purse.notices.read),
    takenBy(context, purse, ids),
  ]);
  const spentOf = ({ notes, seenSpent = 0n }: { notes: Held[]; seenSpent?: bigint }) =>
    worth(notes.filter(({ serial }) => spent.has(serial))) - seenSpent;
  const gone = tokens.filter((it) => spentOf(it) > 0n);
  const worths = gone.map(spentOf);
  const all = sumsOf(worths);
  if (!taken || !all) return [];
  const balance = spentOf(purse);
  const fits = (sum: bigint) => taken.least <= balance + sum && balance + sum <= taken.most;
  if (!all.some(fits)) return [];
  const doubted = [...new Set(worths)].filter((it) =>
    sumsOf(worths.toSpliced(worths.indexOf(it), 1))!.some((sum) => fits(sum + it)),
  );
  return gone.filter((it) => !doubted.includes(spentOf(it)));
}

/** What the requests with these notices handed in, if they are one device's, and no copy has used this purse's next tag. */
async function takenBy({ secrets, gateways, mint }: Context, purse: Purse, ids: Hex[]) {
  const starts = span(0, SERIES_COUNT).map((series) => series * SERIES_LENGTH);
  const first = starts.find((counter) => secrets.noticeId(counter) === ids[0]);
  if (first === undefined) return undefined;
  const theirs = span(first, first + RESTORE_GAP_TAGS).filter((it) =>
    ids.includes(secrets.noticeId(it)),
  );
  const counters = new Set([...theirs, purse.nextCounter, takeOwn({ ...purse })]);
  const found = await gateways.records([...counters].map((it) => publicKey(secrets.tag(it))));
  const records = found.splice(0, theirs.length).filter((it) => it !== null);
  if (records.length < ids.length || found.some(Boolean)) return undefined;
  const outputs = records.flatMap(({ denominations }) => coins(denominations));
  const paid = records.reduce((sum, it) => sum + (it.acceptance.payout?.amount ?? 0n), 0n);
  const least = worth(outputs) + mint.noteFee * BigInt(outputs.length) + paid;
  // Each request leaves the mint what was too little for one more note.
  return { least, most: least + mint.noteFee * BigInt(records.length) };
}

/** Of every choice among them, unless there are too many. */
function sumsOf(worths: bigint[]): bigint[] | undefined {
  let sums = [0n];
  for (const it of worths) {
    sums = [...new Set([...sums, ...sums.map((sum) => sum + it)])];
    if (sums.length > TOKEN_SUMS_MAX) return undefined;
  }
  return sums;
}
