// Reading what the ledger has under the tag that a payment request fixes.

import type { Hex } from "../../protocol/borsh.ts";
import { tagSecretOf } from "../../protocol/fixed-tags.ts";
import type { Payee } from "../../protocol/locks.ts";
import { worth } from "../../protocol/notes.ts";
import type { Terms } from "../../protocol/payments.ts";
import { requestId } from "../../protocol/request.ts";
import { publicKey } from "../../protocol/signing.ts";
import type { Record } from "../../protocol/statements.ts";
import type { Context } from "../context.ts";
import { bodyIn, type Body } from "./pointers.ts";
import { Outputs, type Fixed } from "./outputs.ts";
import { coins } from "../plan/choose.ts";
import { collect, recorded, type Locked } from "./search.ts";
import type { Secrets } from "../seed.ts";

/** Where these words pay the request. At a shop, only the shop can sign for the tag. */
export function placeOfPayment(
  secrets: Secrets,
  terms: Terms,
): Required<Pick<Fixed, "lock">> & Fixed {
  const { payee, deliverTo } = terms;
  const lock = { payee, root: secrets.rootOf(terms) };
  if (deliverTo) return { tag: payee.key, lock };
  const secret = tagSecretOf(lock.root);
  return { tag: publicKey(secret), secret, lock };
}

/** The tag's record, if it had one by the time that these notes were spent. It asks nothing if there are none. */
export async function recordAfter(
  { gateways }: Context,
  tag: Hex,
  [serial]: Set<Hex>,
): Promise<Record | undefined> {
  if (!serial || (await gateways.isFreeAfter(serial, tag))) return undefined;
  return gateways.recordOf(tag);
}

/** The stamp, if the record's memo says that these words have claimed the tag for an open token. */
export async function bodyUnder(
  { gateways, secrets }: Context,
  tag: Hex,
  { acceptance }: Record,
): Promise<Body | undefined> {
  const body = bodyIn(secrets, (await gateways.memos([tag], acceptance.position))[0]);
  return body?.key === tag ? body : undefined;
}

/**
 * In person the payer can sign for the tag too, and can copy or alter a memo. So all of its value must go to these
 * words: to outputs that rebuild from the claimed seeds, or to their payout account.
 */
export async function isOwnClaim(context: Context, tag: Hex, record: Record): Promise<boolean> {
  const { acceptance, denominations, inputsDigest } = record;
  const [{ payout }, own] = [acceptance, publicKey(context.secrets.payout(inputsDigest))];
  if (payout ? payout.account !== own : denominations.length === 0) return false;
  const { summary } = await Outputs.of(context, { ...recorded(tag, record), fixed: { tag } });
  return requestId(context.mint.id, summary) === acceptance.id;
}

/** The record's lock, if it follows from this root. One that is claimed has no notes, unless they are asked for. */
export async function lockUnder(
  context: Context,
  lock: { payee: Payee; root: Hex },
  tag: Hex,
  record: Record,
  wish?: "evenIfClaimed",
): Promise<(Locked & { amount: bigint }) | undefined> {
  const candidate = { ...recorded(tag, record), fixed: { tag, lock } };
  const found = await collect(context, candidate, [lock.payee], { evenIfClaimed: !!wish });
  if (found?.kind !== "locked") return undefined;
  return { ...found, amount: worth(coins(record.denominations)) };
}
