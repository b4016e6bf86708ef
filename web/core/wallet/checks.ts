// Asking the mint which notes are spent. It learns that the notes in one question belong together.

import { Code, ignoreSilence, Problem } from "../errors.ts";
import { TOKEN_CHECK_WAIT_MS } from "../limits.ts";
import { Gateways } from "../net/gateways.ts";
import type { Hex } from "../protocol/borsh.ts";
import { worth } from "../protocol/notes.ts";
import type { Context } from "./context.ts";
import { moveTo, type Operation } from "./operation.ts";
import { operationAt } from "./past.ts";
import { gather } from "./pile.ts";
import { writeOff, type Held } from "./purse.ts";

/** Drops those of the spendable `notes` that are spent, and says so in the history. */
export async function dropSpent(
  context: Context,
  notes: Held[],
  isByRestore = false,
): Promise<void> {
  const spent = await spentOf(
    context,
    notes.map(({ serial }) => serial),
    isByRestore,
  );
  await context.store.update((purse) => {
    const gone = gather(purse).notes.filter(({ serial }) => spent.has(serial));
    writeOff(purse, gone, isByRestore);
  });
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
  context: Context,
  { number, serials = [] }: Operation,
  ending: "done" | "overtaken" = "done",
): Promise<Operation> {
  const { store } = context;
  const spent = await spentOf(context, serials, ending === "overtaken");
  if (spent.size === 0) return store.look((purse) => operationAt(purse, number));
  return store.update((purse) => {
    const payment = operationAt(purse, number);
    if (payment.status !== "unclaimed") return payment;
    const seenSpent = worth(payment.notes.filter(({ serial }) => spent.has(serial)));
    // Only its shop can give the proof, and only for the token.
    if (spent.size === serials.length && !payment.isUndelivered) closePayment(payment, ending);
    // Of two answers, the earlier may be the later to arrive.
    else if (seenSpent > (payment.seenSpent ?? 0n)) payment.seenSpent = seenSpent;
    return payment;
  });
}

export function closePayment(payment: Operation, status: "done" | "overtaken"): void {
  payment.notes = [];
  moveTo(payment, { status });
}

async function spentOf(
  { store, gateways }: Context,
  serials: Hex[],
  isAfterNotice: boolean,
): Promise<Set<Hex>> {
  if (!isAfterNotice) return gateways.spent(serials);
  return gateways.spentAfterNotices(serials, (await store.read()).notices.read);
}
