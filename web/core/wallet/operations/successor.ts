// The mint that a closing one names. An account is only a key, so it does not tell which reserve its owner uses.

import { Code, Problem } from "../../errors.ts";
import { Gateways } from "../../net/gateways.ts";
import { amended, extend } from "../../protocol/amendments.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { amendedFor, type Context } from "../context.ts";
import { accountsOf } from "./accounts.ts";
import { wayOut } from "./bank.ts";

/** Asks the mint that this invite names. */
export async function sharesReserve(context: Context, invite: string): Promise<boolean> {
  const gateways = await Gateways.invitedBy(context.gateways.connection, invite);
  const { mint, urls } = gateways;
  for (let link; (link = await gateways.nextLink());) extend(mint, link);
  const chain = mint.chain.map(({ link }) => link.amendment);
  return amended(mint, urls, chain).reserveIdentity === context.reserve.reserve.identity;
}

/** Unless the successor has this reserve, an account that was never used here may be one that no wallet can use. */
export async function refuseStranding(context: Context, account: Hex): Promise<void> {
  const { mint, store, secrets, reserve } = context;
  const purse = await store.read();
  const successor = amendedFor(mint, purse).windDown?.successor;
  if (!successor || wayOut(account) || accountsOf(secrets, purse).includes(account)) return;
  const isShared = await sharesReserve(context, successor).catch(() => undefined);
  if (isShared || (await reserve.balances([account]))[0]! > 0n) return;
  if ((await reserve.transfersFrom([account])).length > 0) return;
  const why =
    isShared === undefined
      ? "the wallet cannot reach the other mint to see whether it has the same reserve"
      : "the other mint has another reserve, so its wallet could not use the money";
  throw new Problem(
    Code.badPayout,
    `Nothing was paid. That account has never been used at this reserve, and ${why}. Take the money out to your bank or in cash, and pay it in there.`,
  );
}
