// Finding payout accounts without the mint, by the hints that each redemption leaves at the reserve.

import { ignoreSilence } from "../../errors.ts";
import { publicKey } from "../../protocol/signing.ts";
import type { Context } from "../context.ts";
import type { Operation } from "../operation.ts";
import type { Purse } from "../store/purse.ts";
import { rememberAccounts, type Holding } from "./accounts.ts";

/** The stores whose wallets have tried every hint since they were opened. */
const searched = new WeakSet<object>();

/** Leaves one for each payout account that the reserve has just paid. The redemption does not depend on it. */
export async function leaveHints(context: Context, receipts: Operation["receipts"]): Promise<void> {
  const { store, secrets, reserve } = context;
  const paid = new Set(receipts.map(({ fact }) => fact.payout?.account));
  for (const { account, inputsDigest } of (await store.read()).accounts)
    if (paid.has(account))
      await reserve.impatient
        .leaveHint(secrets.payout(inputsDigest), inputsDigest)
        .catch(ignoreSilence);
}

/** The stores whose wallets have left their hints again since they were opened. */
const renewed = new WeakSet<object>();

/**
 * Leaves one for each payout account that holds money. Release 0.5 left none, and a call may have failed.
 * The reserve has just been asked for all the `holdings`, so it learns no new link.
 */
export async function renewHints(
  { store, secrets, reserve }: Context,
  { accounts }: Purse,
  holdings: Holding[],
): Promise<void> {
  if (renewed.has(store)) return;
  renewed.add(store);
  try {
    for (const { inputsDigest } of accounts.filter((_, i) => holdings[i + 1]!.amount > 0n))
      await reserve.impatient.leaveHint(secrets.payout(inputsDigest), inputsDigest);
  } catch {
    renewed.delete(store);
  }
}

/** Remembers the accounts that the reserve has hints of, if a restore is still waiting for the mint. */
export async function findHintedAccounts(context: Context): Promise<void> {
  const { store, secrets, reserve, mint } = context;
  const { operations } = await store.read();
  if (searched.has(store) || !operations.some(({ step }) => step === "searching")) return;
  let isAnyShown = false;
  for await (const hints of reserve.hints(mint.id)) {
    isAnyShown ||= hints.length > 0;
    const own = hints
      .filter(({ account, inputs_digest }) => account === publicKey(secrets.payout(inputs_digest)))
      .map((it) => ({
        payout: { account: it.account, amount: 0n },
        inputsDigest: it.inputs_digest,
      }));
    if (own.length > 0) await store.update((purse) => rememberAccounts(secrets, purse, own));
  }
  if (isAnyShown) searched.add(store);
}
