// Where a shop with no note reissues a token, since it cannot file a pointer to the request's tag first.
// See "Landings" in `docs/payments.md`.

import { LANDING_SERIES, RESTORE_GAP_TAGS, SERIES_LENGTH } from "../limits.ts";
import type { Hex } from "../protocol/borsh.ts";
import { takesCheques } from "../protocol/fixed-tags.ts";
import type { Context } from "./context.ts";
import { bodyIn } from "./memos.ts";
import { memosOf, recorded, tagsOf } from "./search.ts";

/**
 * The stamp of the token that has landed for the request with this tag, or else the counter at which one may.
 * It sees all that has landed by position `since`.
 */
export async function landingFor(
  context: Context,
  tag: Hex,
  since = 0n,
): Promise<{ stamp?: Hex; counter?: number }> {
  const { secrets, gateways } = context;
  for (let first = LANDING_SERIES * SERIES_LENGTH; ; first += RESTORE_GAP_TAGS) {
    const keys = Array.from({ length: RESTORE_GAP_TAGS }, (_, i) => secrets.tag(first + i));
    const tags = await tagsOf(context, keys);
    const records = await gateways.records(tags, since);
    const free = records.findIndex((record) => !record);
    const taken = records.slice(0, free < 0 ? undefined : free);
    const memos = await memosOf(
      context,
      taken.map((record, i) => recorded(tags[i]!, record!)),
    );
    const bodies = [...memos.values()].map((memo) => bodyIn(secrets, memo));
    const landed = bodies.find((body) => body?.key === tag && takesCheques(body));
    if (landed) return { stamp: landed.salt };
    if (free >= 0) return { counter: first + free };
  }
}
