// Leaving a lock where its payee's words find it, even if the payee never reaches the mint.
// See "Slots" in `docs/payments.md`.

import { atOnce } from "../../crew.ts";
import { ABSENT_SLOTS_MIN, BLOCK_COUNTERS, COLLECTIONS_AT_ONCE_MAX } from "../../limits.ts";
import { OPEN_SLOTS_MAX, SLOT_TAGS } from "../../limits.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { agreedRoot, tagSecretOf } from "../../protocol/fixed-tags.ts";
import type { Payee } from "../../protocol/locks.ts";
import type { Context } from "../context.ts";
import { lastFiled } from "./counters.ts";
import { bodyIn } from "./pointers.ts";
import type { Held, Purse } from "../store/purse.ts";
import { collectEach, memosOf, recorded, tagsOf, type Recorded } from "./search.ts";
import { Secrets, SLOT_DIGITS } from "../seed.ts";
import { spendable } from "./tokens.ts";

/** Where a device stands among the slots of one block. */
export interface Slots {
  block: number;
  /** How many requests it has made. */
  made: number;
  /** One more than the highest index for which it has taken a lock. */
  paid: number;
}

/** The block that a restore searches once it has found this counter. It always searches block 0. */
function blockOf(counter: number | undefined): number {
  return counter === undefined ? 0 : Math.floor(counter / BLOCK_COUNTERS) + 1;
}

/** The purse's, or what a tab has `unsaved` if that is further. */
export function slotsOf(purse: Purse, unsaved?: Slots): Slots {
  const block = blockOf(lastFiled(purse));
  const known = [purse.slots, unsaved].filter((it) => it?.block === block);
  const most = (field: keyof Slots) => Math.max(0, ...known.map((it) => it![field]));
  return { block, made: most("made"), paid: most("paid") };
}

/** The next request's. Unpaid requests make it go round, so that a restore can cross their gap. */
export function takeSlot(secrets: Secrets, slots: Slots): Hex {
  const ahead = slots.made++ - slots.paid;
  return secrets.slot(slots.block, slots.paid + (ahead % OPEN_SLOTS_MAX));
}

/** Notes that a lock has come for the address with this salt. */
export function passSlot(secrets: Secrets, slots: Slots, salt: Hex): Slots {
  const { block, made, paid } = slots;
  for (let index = paid; index < Math.min(made, paid + OPEN_SLOTS_MAX); index++)
    if (salt.slice(-SLOT_DIGITS) === secrets.slot(block, index))
      return { block, made, paid: index + 1 };
  return slots;
}

/** The notes of each unclaimed lock in the slots of block 0, and of the blocks of these records. */
export async function findInSlots(context: Context, filed: Recorded[]): Promise<Held[][]> {
  const { secrets, gateways } = context;
  const blocks = new Set([0, ...filed.map(({ counter }) => blockOf(counter))]);
  const locks = await atOnce(COLLECTIONS_AT_ONCE_MAX, [...blocks], (it) => rootsIn(context, it));
  // Anybody who has seen a request can copy a memo to another of its tags.
  const all = [...new Map(locks.flat().map((it) => [it.root, it])).values()];
  const tags = await tagsOf(
    context,
    all.map(({ root }) => tagSecretOf(root)),
  );
  const since = all.reduce((last, { position }) => (position > last ? position : last), 0n);
  const records = await gateways.records(tags, since);
  const candidates = all.flatMap((lock, i) => {
    const [tag, record] = [tags[i]!, records[i]];
    if (!record) return [];
    return { record: { ...recorded(tag, record), fixed: { tag, lock } }, payees: [lock.payee] };
  });
  return (await collectEach(context, candidates)).flatMap((it) =>
    it?.kind === "locked" && it.notes?.length ? [spendable(secrets, it.payee, it.notes)] : [],
  );
}

/** What the memos in a block's slots lead to. Any payer can have made one up. */
export async function rootsIn(
  context: Context,
  block: number,
): Promise<{ payee: Payee; root: Hex; position: bigint }[]> {
  const { secrets, gateways, mint } = context;
  const slotAt = (index: number) =>
    Secrets.ofSlot({ federation: mint.id, salt: secrets.slot(block, index) });
  const [places, filled] = [[] as [number, number][], [] as [number, Recorded][]];
  for (let [asked, end] = [0, ABSENT_SLOTS_MIN]; asked < end || places.length > 0;) {
    while (asked < end) places.push([asked++, 0]);
    const round = places.splice(0);
    const tags = await tagsOf(
      context,
      round.map(([index, turn]) => slotAt(index).tag(turn)),
    );
    for (const [i, record] of (await gateways.records(tags)).entries()) {
      if (!record) continue;
      const [index, turn] = round[i]!;
      filled.push([index, recorded(tags[i]!, record)]);
      if (turn + 1 < SLOT_TAGS) places.push([index, turn + 1]);
      end = Math.max(end, index + 1 + ABSENT_SLOTS_MIN);
    }
  }
  const memos = await memosOf(
    context,
    filled.map(([, record]) => record),
  );
  return filled.flatMap(([index, { tag, position }]) => {
    const body = bodyIn(slotAt(index), memos.get(tag));
    if (!body) return [];
    const root = agreedRoot(secrets.payee(body.salt), body.key);
    return { payee: secrets.address(body.salt), root, position };
  });
}
