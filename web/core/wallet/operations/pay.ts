// The payer's side of a payment request. See `docs/payments.md`.

import { Code, ignoreSilence, Problem } from "../../errors.ts";
import { HOPE_MS, SHORT_TIMEOUT_PARTS } from "../../limits.ts";
import { checkProxy, checkUrl } from "../../net/routes.ts";
import { deliver } from "../../net/shop.ts";
import type { Hex } from "../../protocol/borsh.ts";
import type { Federation } from "../../protocol/federation.ts";
import { digestOf, isExpired, ProofText, RequestText, tokenId } from "../../protocol/payments.ts";
import type { PaymentRequest, Terms } from "../../protocol/payments.ts";
import type { Record } from "../../protocol/statements.ts";
import { LockedTokenText } from "../../protocol/text.ts";
import { closePayment } from "./check.ts";
import type { Context } from "../context.ts";
import { lockUnder, placeOfPayment } from "./fixed-records.ts";
import type { Operation } from "../operation.ts";
import { NAME, operationAt, operationsNamed } from "../store/past.ts";
import { begin, type Purse } from "../store/purse.ts";
import { beginReturning } from "./receive.ts";
import { listLocks } from "./restore.ts";

/** Error 731, with the payment that has answered the request or is on its way. */
export class AlreadyPaid extends Problem {
  constructor(readonly first: Operation) {
    super(Code.alreadyPaid, "This wallet has already made a payment for this request.");
  }
}

/** The request in a text, if this wallet may begin to pay it. */
export async function openRequest(context: Context, text: string): Promise<PaymentRequest> {
  const { mint, store, gateways } = context;
  const request = RequestText.parse(text);
  const { payee, deliverTo } = request.terms;
  if (payee.federation !== mint.id) throw otherMint(mint);
  if (deliverTo) {
    checkUrl(deliverTo, "shop");
    checkProxy(gateways.connection, deliverTo);
  }
  await store.look((purse) => refuseUnlessDue(purse, request));
  return request;
}

/** It is called again in the write, since another tab may have paid, or change may have taken long. */
export function refuseUnlessDue(purse: Purse, { terms }: PaymentRequest): void {
  const first = paymentFor(purse, terms);
  if (first) throw new AlreadyPaid(first);
  if (purse.mayLackLocks && !terms.deliverTo)
    throw new Problem(
      Code.mustRestore,
      "Another device with your 12 words may have paid this request. Nothing was paid now. Pay it from there, or restore this wallet first.",
    );
  if (isExpired(terms))
    throw new Problem(
      Code.expired,
      "This request has expired. Nothing was paid. Ask for a new one.",
    );
}

export function paymentFor(purse: Purse, terms: Terms): Operation | undefined {
  // A lock that a restore has found does not know its request, but no other has that address.
  const names = [NAME.paid(digestOf(terms)), NAME.locked(terms.payee, terms.amount)];
  return operationsNamed(purse, names).find(Boolean);
}

/** The request's tag has this record. Returns the write that lists it, if it is a payment by these words. */
export async function findPayment(
  context: Context,
  request: PaymentRequest,
  record: Record,
): Promise<(purse: Purse) => void> {
  const { terms } = request;
  const { tag, lock } = placeOfPayment(context.secrets, terms);
  const found = await lockUnder(context, lock, tag, record);
  return (purse) => {
    if (found) listLocks(context, purse, [found]);
    const first = paymentFor(purse, terms);
    if (first?.kind === "lock" && first.token && !first.request)
      Object.assign(first, { request, proof: proofOfLock(request, first.token) });
    if (first || terms.deliverTo) return;
    // Only a payee who has been given a token for this request can sign for its tag.
    const { amount } = terms;
    begin(purse, { kind: "send", status: "done", amount, known: amount, request });
  };
}

export function proofOfLock(request: PaymentRequest, token: string): string {
  const { notes } = LockedTokenText.parse(token);
  return ProofText.format({ request, evidence: { kind: "locked", value: notes } });
}

/** Posts a payment's token to its shop. It is then paid, or being taken back, or still undelivered. */
export async function deliverPayment(
  { store, gateways, mint }: Context,
  { number, request, token, notes, unanswered, timeMs }: Operation,
  patienceMs = gateways.connection.patienceMs / (unanswered ? SHORT_TIMEOUT_PARTS : 1),
): Promise<void> {
  const connection = { ...gateways.connection, patienceMs };
  const { token: text, tokenId: id } = unanswered ?? { token: token!, tokenId: tokenId(notes) };
  const answer = await deliver(connection, request!, text, id).catch(ignoreSilence);
  if (!answer && !(unanswered && Date.now() - timeMs > HOPE_MS)) return;
  await store.update((purse) => {
    const payment = operationAt(purse, number);
    if (payment.kind !== "send") return;
    // A shop can have refused a cheque just before its own cashing was ordered. It is then asked again.
    if (unanswered || !payment.cheque || answer?.status === "paid") delete payment.unanswered;
    if (!answer) return;
    // The member may have asked for it back meanwhile, and too late.
    if (answer.status === "paid") payment.proof = proofOfAnswer(request!, id, answer.signature);
    if (!payment.isUndelivered) return;
    if (answer.status === "paid") return closePayment(payment, "done");
    const isSpent = payment.seenSpent === payment.amount && !payment.cheque;
    if (isSpent && number < purse.notices.operationsOvertaken)
      return closePayment(payment, "overtaken");
    payment.refusal = answer.status;
    beginReturning(purse, payment, mint);
  });
}

function proofOfAnswer(request: PaymentRequest, tokenId: Hex, signature: Hex): string {
  const value = { tokenId, signature };
  return ProofText.format({ request, evidence: { kind: "acknowledged", value } });
}

function otherMint({ charter }: Federation): Problem {
  return new Problem(Code.otherMint, `This request is for another mint than ${charter.name}.`);
}
