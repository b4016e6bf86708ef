// Beginning the payments that end in a token: a send, a lock, and the answer to a request.

import { Code, Problem } from "../errors.ts";
import { IMPATIENCE } from "../limits.ts";
import type { Payee } from "../protocol/locks.ts";
import type { PaymentRequest } from "../protocol/payments.ts";
import { deliverPayment, refuseUnlessDue } from "./answering.ts";
import { price } from "./change.ts";
import type { Context } from "./context.ts";
import { catchUpWithCopy, counterOfCopy } from "./copies.ts";
import { beginPayment } from "./drafts.ts";
import { isFresh, noneLeftForFee } from "./needs.ts";
import type { Operation } from "./operation.ts";
import { catchUpBriefly } from "./overtaken.ts";
import { nextNumber } from "./past.ts";
import { pay, type Payment } from "./paying.ts";
import { at, balanceOf, begin, type Purse } from "./purse.ts";
import type { Runner } from "./runner.ts";
import { finishTakeover } from "./takeover.ts";
import { handOver } from "./tokens.ts";

interface Order extends Pick<Payment, "amount" | "isOnline" | "signal" | "feeMax"> {
  request?: PaymentRequest;
}

export async function beginSend(
  context: Context,
  runner: Runner,
  order: Order,
): Promise<Operation> {
  const [{ amount, isOnline, request }, { mint, store }] = [order, context];
  const [kind, first] = ["send", nextNumber(await store.read())] as const;
  const write: Payment["begin"] = (purse, notes) => {
    if (request) refuseUnlessDue(purse, request);
    const isChecked = (isOnline && store.isNeverCopied) || notes.every((it) => isFresh(it, first));
    const flags = { isUnchecked: !isChecked, isUndelivered: !!request?.terms.deliverTo };
    return begin(purse, { kind, amount, notes, request, ...handOver(mint, notes), ...flags });
  };
  const purpose = request?.terms.deliverTo ? "delivery" : kind;
  return pay(context, runner, { ...order, kind: purpose, begin: write });
}

export async function beginLock(
  context: Context,
  runner: Runner,
  order: Order & { payee: Payee },
): Promise<Operation> {
  const [{ amount, payee, request }, kind] = [order, "lock" as const];
  const { spendable } = balanceOf(await context.store.read());
  if (amount <= spendable && spendable < price(amount, context.mint.noteFee))
    throw noneLeftForFee();
  const write: Payment["begin"] = (purse, notes) => {
    if (request) refuseUnlessDue(purse, request);
    return beginPayment(context, purse, { kind, ...at("spending"), amount, payee, notes, request });
  };
  const learn = request && (() => finishTakeover(context, runner));
  return pay(context, runner, { ...order, kind, learn, begin: write });
}

export async function beginAnswer(
  context: Context,
  runner: Runner,
  request: PaymentRequest,
  limits: Pick<Payment, "signal" | "feeMax">,
  isLocked: boolean | undefined,
): Promise<Operation> {
  const { amount, payee } = request.terms;
  let copied: number | undefined;
  const isOnline = await catchUpBriefly(context, async (it) => (copied = await counterOfCopy(it)));
  // The copy may have paid this request, so nothing is paid before that is known, however long it takes.
  await catchUpWithCopy(context, copied);
  const order = { amount, request, isOnline, ...limits };
  await context.store.look((purse) => refuseUnlessDue(purse, request));
  if (kindFor(request, await context.store.read(), isOnline && isLocked !== false) === "lock")
    return beginLock(context, runner, { ...order, payee });
  if (isLocked) throw new Problem(Code.noAnswer, "The mint cannot lock it now. Nothing was paid.");
  const payment = await beginSend(context, runner, order);
  // It is written down, so nothing may throw. `resume` delivers it later, with more patience.
  const patienceMs = context.gateways.connection.patienceMs / IMPATIENCE;
  if (payment.isUndelivered) await carry(context, runner, payment, patienceMs).catch(() => {});
  return payment;
}

/** A token for a shop is not locked, so that it can be taken back whatever the shop does. */
export function kindFor(
  { terms }: PaymentRequest,
  purse: Purse,
  isOnline: boolean,
): "lock" | "send" {
  return isOnline && !terms.deliverTo && !purse.isKeysetClosed ? "lock" : "send";
}

/** Delivers a payment to its shop, and takes it back if that refuses it. */
export async function carry(
  context: Context,
  runner: Runner,
  payment: Operation,
  patienceMs?: number,
): Promise<void> {
  const name = `delivery ${payment.number}`;
  await runner.once(name, () => deliverPayment(context, payment, patienceMs));
  await runner.finish(payment);
}
