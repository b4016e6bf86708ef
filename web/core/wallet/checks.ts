// Asking the mint which notes are spent. It learns that the notes in one question belong together.

import { NEXT_GATEWAY_AFTER_MS, SENTINEL_ROUNDS_MAX, SENTINEL_WAIT_MS } from "../limits.ts";
import { Gateways } from "../net/gateways.ts";
import { worth } from "../protocol/notes.ts";
import { issuedAt, writeOff, type Held, type Operation } from "./purse.ts";
import type { Context } from "./steps.ts";
import { existing, update } from "./store.ts";

/** Drops what another device has spent, as a restore does. See "Overtaken" in `docs/wallet.md`. */
export async function checkOvertaken(context: Context): Promise<void> {
  const { mayBeOvertaken } = existing(await context.store.read());
  if (await isSentinelSpent(context)) await catchUp(context);
  if (mayBeOvertaken) await update(context.store, (purse) => delete purse.mayBeOvertaken);
}

/**
 * Before a payment. Returns a sentinel that the mint has called unspent, which vouches for all notes that
 * are no older. If there is none soon, the payment is made as if offline.
 */
export async function checkOvertakenBriefly(context: Context): Promise<Held | undefined> {
  // The last gateway must have time to answer, whatever the others do.
  const { connection, mint, urls, crew } = context.otherGateways;
  const allAskedWithinMs = SENTINEL_WAIT_MS - NEXT_GATEWAY_AFTER_MS;
  const gateways = new Gateways({ ...connection, allAskedWithinMs }, mint, urls, crew);
  // Older notes may arrive while the mint is asked, or while the spent ones are dropped.
  for (let round = 0; round < SENTINEL_ROUNDS_MAX; round++) {
    const [sentinel] = existing(await context.store.read()).notes;
    if (!sentinel) return;
    let timer;
    const late = new Promise<void>((resolve) => (timer = setTimeout(resolve, SENTINEL_WAIT_MS)));
    const answer = gateways.spent([sentinel.serial]).catch(() => {});
    const spent = await Promise.race([answer, late]);
    clearTimeout(timer);
    if (spent?.size === 0) {
      const [oldest = sentinel] = existing(await context.store.read()).notes;
      if (issuedAt(oldest) >= issuedAt(sentinel)) return sentinel;
      continue;
    }
    const dropAll = async () => {
      if (await holds(context, sentinel)) await catchUp(context);
    };
    if (!spent) {
      // An answer that is too late to stop the payment can still show that its token is worthless.
      answer.then((spent) => (spent?.size ? dropAll() : undefined)).catch(() => {});
      return;
    }
    await dropAll();
  }
  return undefined;
}

/** Drops those of the spendable `notes` that are spent, and says so in the history. */
export async function dropSpent({ store, gateways }: Context, notes: Held[]): Promise<void> {
  const spent = await gateways.spent(notes.map(({ serial }) => serial));
  await update(store, (purse) => {
    const gone = purse.notes.filter(({ serial }) => spent.has(serial));
    writeOff(purse, gone);
  });
}

/** Ends an unclaimed payment if its token is spent. The mint does not say who spent it. */
export async function checkPayment(
  { store, gateways }: Context,
  { number, serials = [] }: Operation,
): Promise<Operation> {
  const spent = await gateways.spent(serials);
  if (spent.size === 0) return existing(await store.read()).operations[number]!;
  return update(store, ({ operations }) => {
    const payment = operations[number]!;
    if (payment.status !== "unclaimed") return payment;
    if (spent.size === serials.length) return closePayment(payment, "done");
    const seenSpent = worth(payment.notes.filter(({ serial }) => spent.has(serial)));
    // Of two answers, the earlier may be the later to arrive.
    return seenSpent > (payment.seenSpent ?? 0n) ? Object.assign(payment, { seenSpent }) : payment;
  });
}

export function closePayment(payment: Operation, status: "done" | "returned"): Operation {
  return Object.assign(payment, { status, notes: [], token: undefined });
}

/** The sentinel is the oldest note. A restore that found any of the wallet's notes found this one. */
async function isSentinelSpent(context: Context): Promise<boolean> {
  const [sentinel] = existing(await context.store.read()).notes;
  if (!sentinel || (await context.otherGateways.spent([sentinel.serial])).size === 0) return false;
  return holds(context, sentinel);
}

/** Another tab may have spent a note while the mint was asked about it. */
async function holds({ store }: Context, { serial }: Held): Promise<boolean> {
  return existing(await store.read()).notes.some((note) => note.serial === serial);
}

/** A restore has shown the mint all of these notes already, so asking about them reveals no more. */
async function catchUp(context: Context): Promise<void> {
  const { notes, operations } = existing(await context.store.read());
  await dropSpent(context, notes);
  for (const payment of operations) {
    if (payment.kind === "send" && payment.status === "unclaimed")
      await checkPayment(context, payment);
  }
}
