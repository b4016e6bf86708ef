// Putting a wallet into a store, from an invite and perhaps a backup.

import { Code, ignoreSilence, Problem } from "../errors.ts";
import { Gateways } from "../net/gateways.ts";
import { connectionTo } from "../net/routes.ts";
import { extend } from "../protocol/amendments.ts";
import { Federation } from "../protocol/federation.ts";
import { findAll } from "../protocol/pasted.ts";
import { InviteText } from "../protocol/text.ts";
import { holdingsOf } from "./operations/accounts.ts";
import { waitingCashOuts } from "./operations/bank.ts";
import { contextOf, type Options } from "./context.ts";
import { drawSeries } from "./operations/counters.ts";
import { shareLinks } from "./store/past.ts";
import { holdsNothing, newPurse, type Purse } from "./store/purse.ts";
import { checkFeeMax } from "./operations/quotes.ts";
import { beginRestore, hasPast } from "./operations/restore.ts";
import type { RecordStore, Store } from "./store/kinds.ts";
import { parsePayee } from "./operations/tokens.ts";
import { Vault } from "./store/vault.ts";
import { newWords, parseWords, WORDS_COUNT } from "./pasted.ts";

export interface JoinOptions extends Options {
  /** The words, or a whole backup. The next `resume` restores what they own. */
  words?: string;
  /** A restore whose fee is higher stops as `offered`, until `approve`. */
  feeMax?: bigint;
  /** A wallet with other words makes way for these and is forgotten, if it is empty, and nothing of theirs is at the reserve. */
  replacesEmpty?: boolean;
}

export async function join(
  store: Store | RecordStore,
  invite: string,
  options: JoinOptions,
): Promise<void> {
  const { words: backup, feeMax, replacesEmpty } = options;
  checkFeeMax(feeMax);
  const words = backup === undefined ? undefined : parseWords(backup);
  const connection = connectionTo(InviteText.parse(invite).gateways, options);
  const gateways = await Gateways.invitedBy(connection, invite);
  const { mint, urls } = gateways;
  const payees = findAll(backup ?? "", "hmpayee").map((address) => parsePayee(mint, address));
  const fresh = newPurse(words ?? newWords(), mint.file, urls);
  if (words) Object.assign(fresh, drawSeries(new Set()));
  for (let link; (link = await gateways.nextLink().catch(ignoreSilence));) extend(mint, link);
  const count = fresh.words.split(" ").length;
  if (count > WORDS_COUNT && !(await hasPast(contextOf(store, fresh, mint, options)))) {
    throw new Problem(
      Code.badWords,
      `These ${count} words have never been used at this mint. Its backups have ${WORDS_COUNT} words.`,
    );
  }

  const former = words && replacesEmpty ? await new Vault(store).peek() : undefined;
  if (
    former &&
    former.purse.words !== words &&
    former.mint.hasKeysOf(mint) &&
    isEmpty(former.purse)
  ) {
    const { purse } = former;
    const context = contextOf(store, purse, mint, options);
    const all = [...(await holdingsOf(context, purse)), ...(await waitingCashOuts(context, true))];
    if (all.some(({ amount }) => amount > 0n)) throw new Problem(Code.otherWords, AT_RESERVE);
  }

  await new Vault(store).replace((stored) => {
    // The id leaves out later keysets, and an invite must not bring in keys of its own.
    if (stored && !new Federation(stored.file).hasKeysOf(mint))
      throw new Problem(Code.otherMintsWallet, "The wallet here belongs to another mint.");
    let purse = stored ?? fresh;
    if (words && words !== purse.words) {
      if (!replacesEmpty) throw new Problem(Code.otherWords, "The wallet here has other words.");
      // Another tab may have redeemed since the reserve was asked.
      const wasAsked =
        purse.id === former?.purse.id && purse.accounts.length === former.purse.accounts.length;
      if (!isEmpty(purse) || !wasAsked || !isEmpty(former.purse))
        throw new Problem(Code.otherWords, NOT_EMPTY);
      purse = { ...fresh, formerWords: purse.formerWords };
    }
    shareLinks(purse, mint);
    if (words) beginRestore(purse, { payees, feeMax });
    return { ...purse, file: mint.file, gateways: urls };
  });
}

/** Whether nothing but its history would be lost with it. */
export function isEmpty(purse: Purse): boolean {
  const isOver = ({ status, step }: Purse["operations"][0]) =>
    status === "pending" ? step === "searching" : status !== "offered";
  return holdsNothing(purse) && purse.operations.every(isOver);
}

const NOT_EMPTY =
  "The wallet here has other words, and money or payments of its own. Empty it first, or use another browser.";
const AT_RESERVE =
  "The wallet here has other words, which have money at the reserve. Move that first, or use another browser.";
