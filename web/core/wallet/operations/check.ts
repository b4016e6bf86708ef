// Asking the mint which notes are spent. It learns that the notes in one question belong together.

import { Code, ignoreSilence, Problem } from "../../errors.ts";
import { TOKEN_CHECK_WAIT_MS } from "../../limits.ts";
import { Gateways } from "../../net/gateways.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { worth } from "../../protocol/notes.ts";
import type { Context } from "../context.ts";
import { moveTo, type Operation } from "../operation.ts";
import { operationAt } from "../store/past.ts";
import { gather } from "../store/pile.ts";
import { writeOff, type Held, type Purse } from "../store/purse.ts";

/** Drops those of the spendable `notes` that are spent, and says so in the history. */
export async function dropSpent({ gateways, store }: Context, notes: Held[]): Promise<void> {
  const spent = await gateways.spent(notes.map(({ serial }) => serial));
  await store.update((purse) => dropAll(purse, spent));
}

export function dropAll(purse: Purse, spent: Set<Hex>, isByRestore = false): void {
  const gone = gather(purse).notes.filter(({ serial }) => spent.has(serial));
  writeOff(purse, gone, isByRestore);
}

/** Those of a token's notes that the mint does not call spent in time. It throws if there are none. */
export async function unspentOf({ gateways }: Context, notes: Held[]): Promise<Held[]> {
  const { connection, mint, urls, crew } = gateways;
  const hasty = new Gateways({ ...connection, patienceMs: TOKEN_CHECK_WAIT_MS }, mint, urls, crew);
  const spent = await hasty.spent(notes.map(({ serial }) => serial)).catch(ignoreSilence);
  const left = notes.filter(({ serial }) => !spent?.has(serial));
  if (left.length > 0) return left;
  throw new Problem(Code.spent, "This token is already spent. It is no payment.");
}

/** Ends an unclaimed payment if its token is spent. The mint does not say who spent it. */
export async function checkPayment(
  { store, gateways }: Context,
  { number, serials = [] }: Operation,
): Promise<Operation> {
  const spent = await gateways.spent(serials);
  if (spent.size === 0) return store.look((purse) => operationAt(purse, number));
  return store.update((purse) => noteSpent(operationAt(purse, number), spent, "done"));
}

export function noteSpent(
  payment: Operation,
  spent: Set<Hex>,
  ending: "done" | "overtaken",
): Operation {
  if (payment.status !== "unclaimed") return payment;
  const seenSpent = worth(payment.notes.filter(({ serial }) => spent.has(serial)));
  // Only its shop can give the proof, and only for the token.
  if (payment.serials.every((it) => spent.has(it)) && !payment.isUndelivered)
    closePayment(payment, ending);
  // Of two answers, the earlier may be the later to arrive.
  else if (seenSpent > (payment.seenSpent ?? 0n)) payment.seenSpent = seenSpent;
  return payment;
}

export function closePayment(payment: Operation, status: "done" | "overtaken"): void {
  payment.notes = [];
  moveTo(payment, { status });
}
