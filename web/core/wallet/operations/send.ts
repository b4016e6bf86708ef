// Beginning the payments that end in a token: a send, a lock, and the answer to a request.

import { Code, Problem } from "../../errors.ts";
import { SHORT_TIMEOUT_PARTS } from "../../limits.ts";
import { takesCheques, withRoot } from "../../protocol/fixed-tags.ts";
import type { Payee } from "../../protocol/locks.ts";
import { worth } from "../../protocol/notes.ts";
import type { PaymentRequest } from "../../protocol/payments.ts";
import { inputsDigest } from "../../protocol/request.ts";
import type { Record } from "../../protocol/statements.ts";
import { deliverPayment, findPayment, refuseUnlessDue } from "./pay.ts";
import { price } from "../plan/change.ts";
import type { Context } from "../context.ts";
import { beginPayment } from "./draft.ts";
import { placeOfPayment } from "./fixed-records.ts";
import { isFresh, noneLeftForFee, type Purpose } from "./gather.ts";
import type { Operation } from "../operation.ts";
import { catchUpToPay } from "../ownership/notices.ts";
import { nextNumber } from "../store/past.ts";
import type { Pointer } from "./pointers.ts";
import { pay, type Payment } from "./make-change.ts";
import { at, balanceOf, begin, type Held, type Purse } from "../store/purse.ts";
import { listEarlierLocks } from "./restore.ts";
import type { Runner } from "./resume.ts";
import { handOver } from "./tokens.ts";

interface Order extends Pick<Payment, "amount" | "isOnline" | "signal" | "feeMax"> {
  request?: PaymentRequest;
}

export async function beginSend(
  context: Context,
  runner: Runner,
  order: Order,
): Promise<Operation> {
  const [{ amount, isOnline, request }, { mint, store, secrets }] = [order, context];
  const [kind, first] = ["send", nextNumber(await store.read())] as const;
  const payee = request?.terms.payee;
  const write: Payment["begin"] = (purse, notes, { needsPointer, freshFrom = first }) => {
    if (request) refuseUnlessDue(purse, request);
    if (needsPointer) return beginCheque(context, purse, request!, notes);
    const isChecked =
      (isOnline && store.isNeverCopied) ||
      notes.every((it) => isFresh(it, Math.min(first, freshFrom)));
    const flags = { isUnchecked: !isChecked, isUndelivered: !!request?.terms.deliverTo };
    const state = handOver(mint, notes);
    if (payee && !request.terms.deliverTo)
      state.token = withRoot(state.token, payee, secrets.rootOf(request.terms));
    return begin(purse, { kind, amount, notes, request, ...state, ...flags });
  };
  const purpose = request ? purposeOf(request, "send") : kind;
  const pointsTo = pointerTo(context, request);
  return pay(context, runner, { ...order, kind: purpose, pointsTo, begin: write });
}

export function pointerTo(
  { secrets }: Context,
  request: PaymentRequest | undefined,
): Pointer | undefined {
  return request && { ...request.terms.payee, nonce: secrets.paymentNonce(request.terms) };
}

function beginCheque(
  context: Context,
  purse: Purse,
  request: PaymentRequest,
  notes: Held[],
): Operation {
  const { amount } = request.terms;
  const fee = worth(notes) - amount;
  const payment = beginPayment(context, purse, {
    kind: "send",
    ...at("signing"),
    amount,
    fee,
    notes,
    request,
  });
  return Object.assign(payment, {
    cheque: { inputsDigest: inputsDigest(payment.draft!.inputs), fee },
  });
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
  const purpose = request ? purposeOf(request, kind) : kind;
  const pointsTo = pointerTo(context, request);
  return pay(context, runner, { ...order, kind: purpose, pointsTo, begin: write });
}

export async function beginAnswer(
  context: Context,
  runner: Runner,
  request: PaymentRequest,
  limits: Pick<Payment, "signal" | "feeMax">,
  isLocked?: boolean,
): Promise<Operation> {
  const { amount, payee } = request.terms;
  const { tag } = placeOfPayment(context.secrets, request.terms);
  let record: Record | null | undefined;
  const look = async ({ gateways }: Context) => ([record] = await gateways.records([tag]));
  const list = async () => record && runner.update(await findPayment(context, request, record));
  // The ledger would refuse a second payment, but only after the fee for its pointer. A question about a
  // shop's tag would tie the member's network address to that order.
  const isOnline = await catchUpToPay(context, request.terms.deliverTo ? undefined : look);
  await list();
  if (isOnline && !request.terms.deliverTo) await listEarlierLocks(context);
  const order = { amount, request, isOnline, ...limits };
  await context.store.look((purse) => refuseUnlessDue(purse, request));
  if (kindFor(request, await context.store.read(), isOnline && isLocked !== false) === "lock")
    return beginLock(context, runner, { ...order, payee });
  if (isLocked) throw new Problem(Code.noAnswer, "The mint cannot lock it now. Nothing was paid.");
  const payment = await beginSend(context, runner, order);
  // It is written down, so nothing may throw. `resume` delivers it later, with more patience.
  const deliver = async () => {
    const patienceMs = context.gateways.connection.patienceMs / SHORT_TIMEOUT_PARTS;
    const signed = payment.cheque ? await runner.finish(payment) : payment;
    if (signed.isUndelivered) await carry(context, runner, signed, patienceMs);
    if (!payment.cheque || (await runner.finish(payment)).refusal !== "late") return;
    // Another device with these words may be the one that has paid.
    await look(context).then(list);
  };
  await deliver().catch(() => {});
  return payment;
}

/** What a shop gets is not locked yet, so that it can be taken back whatever the shop does. */
export function kindFor(
  { terms }: PaymentRequest,
  purse: Purse,
  isOnline: boolean,
): "lock" | "send" {
  return isOnline && !terms.deliverTo && !purse.isKeysetClosed ? "lock" : "send";
}

export function purposeOf({ terms }: PaymentRequest, kind: "lock" | "send"): Purpose {
  if (!terms.deliverTo) return kind === "lock" ? "answer" : kind;
  return takesCheques(terms.payee) ? "cheque" : "delivery";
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
  const ended = await runner.finish(payment);
  const isFoundCashed = !payment.unanswered && ended.unanswered && ended.cheque && ended.proof;
  if (isFoundCashed) await carry(context, runner, ended, patienceMs);
}
