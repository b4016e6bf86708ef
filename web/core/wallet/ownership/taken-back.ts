// Telling which tokens another device's restore has taken back. The ledger does not say who spent a note,
// but the restore's record has a digest of its inputs, and its salt is one of few enough to try them all.

import { INPUT_NOTES_MAX, RESTORE_GUESSES_MAX, SERIES_COUNT } from "../../limits.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { worth, type Note } from "../../protocol/notes.ts";
import { noticeIdOf, restoringDigests } from "../../protocol/request.ts";
import type { Context } from "../context.ts";
import { startOf } from "../operations/counters.ts";
import { bySerial } from "../operations/offers.ts";
import { coins } from "../plan/choose.ts";
import { tagsOf } from "../operations/search.ts";

/**
 * Of the spent notes of the balance and of each token, those that the request with this notice handed in.
 * There is no answer unless that is certain, and the restore needed no other request.
 */
export async function inputsOfRestore(
  context: Context,
  notice: Hex,
  own: Note[],
  tokens: Note[][],
): Promise<Set<Hex> | undefined> {
  const { secrets, gateways, mint } = context;
  const counters = Array.from({ length: SERIES_COUNT }, (_, it) => startOf(it).nextCounter);
  const keys = counters.map((counter) => secrets.tag(counter));
  const tags = await tagsOf(context, keys);
  const series = tags.findIndex((tag) => noticeIdOf(tag) === notice);
  if (series < 0) return undefined;
  const { acceptance, denominations, keyset, inputsDigest } = await gateways.recordOf(
    tags[series]!,
  );
  if (!mint.keysets.has(keyset)) return undefined;

  const fee = mint.keysets.feeOf(keyset);
  const spent = worth(coins(denominations)) + (acceptance.payout?.amount ?? 0n);
  const least = spent + fee * BigInt(denominations.length) - worth(own);
  const salts: Hex[] = [];
  for (const some of subsets(tokens.toReversed(), least, least + fee)) {
    const notes = bySerial([...own, ...some.flat()]);
    if (notes.length >= INPUT_NOTES_MAX) continue;
    const digestWith = restoringDigests(notes, secrets.noticeMac(notice));
    for (let i = 0; i < 2 ** 16; i++) {
      salts[i] ??= secrets.restoreSalt(counters[series]!, Uint8Array.of(i >> 8, i));
      if (digestWith(salts[i]!) === inputsDigest) return new Set(notes.map(({ serial }) => serial));
    }
  }
  return undefined;
}

/** The first few choices of tokens whose worth is in the range, those of fewer tokens first. */
function subsets(tokens: Note[][], least: bigint, most: bigint): Note[][][] {
  const found: Note[][][] = [];
  const queue = [{ chosen: [] as Note[][], sum: 0n, next: 0 }];
  for (const { chosen, sum, next } of queue) {
    if (sum >= least && sum <= most && found.push(chosen) === RESTORE_GUESSES_MAX) break;
    for (let i = next; i < tokens.length && queue.length < CHOICES_MAX; i++) {
      const more = sum + worth(tokens[i]!);
      if (more <= most) queue.push({ chosen: [...chosen, tokens[i]!], sum: more, next: i + 1 });
    }
  }
  return found;
}

const CHOICES_MAX = 100_000;
