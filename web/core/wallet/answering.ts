// The payer's side of a payment request. See `docs/payments.md`.

import { Code, Problem } from "../errors.ts";
import { checkProxy, checkUrl } from "../net/routes.ts";
import { deliver } from "../net/shop.ts";
import type { Hex } from "../protocol/borsh.ts";
import type { Federation } from "../protocol/federation.ts";
import { digestOf, isExpired, ProofText, RequestText, tokenId } from "../protocol/payments.ts";
import type { PaymentRequest } from "../protocol/payments.ts";
import { LockedTokenText } from "../protocol/text.ts";
import { closePayment } from "./checks.ts";
import type { Context } from "./context.ts";
import type { Operation } from "./operation.ts";
import { NAME, operationAt, operationsNamed } from "./past.ts";
import type { Purse } from "./purse.ts";
import { beginReturning } from "./receiving.ts";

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
  const [first] = operationsNamed(purse, [NAME.paid(digestOf(terms))]);
  if (first) throw new AlreadyPaid(first);
  if (isExpired(terms))
    throw new Problem(
      Code.expired,
      "This request has expired. Nothing was paid. Ask for a new one.",
    );
}

export function proofOfLock(request: PaymentRequest, token: string): string {
  const { notes } = LockedTokenText.parse(token);
  return ProofText.format({ request, evidence: { kind: "locked", value: notes } });
}

/** Posts a payment's token to its shop. It is then paid, or being taken back, or still undelivered. */
export async function deliverPayment(
  { store, gateways }: Context,
  { number, request, token, notes }: Operation,
  patienceMs = gateways.connection.patienceMs,
): Promise<void> {
  const [connection, id] = [{ ...gateways.connection, patienceMs }, tokenId(notes)];
  const answer = await deliver(connection, request!, token!, id).catch((error: unknown) => {
    if (!(error instanceof Problem && error.code === Code.noAnswer)) throw error;
  });
  if (!answer) return;
  await store.update((purse) => {
    const payment = operationAt(purse, number);
    if (payment.kind !== "send") return;
    // The member may have asked for it back meanwhile, and too late.
    if (answer.status === "paid") payment.proof = proofOfAnswer(request!, id, answer.signature);
    if (!payment.isUndelivered) return;
    if (answer.status === "paid") return closePayment(payment, "done");
    payment.refusal = answer.status;
    beginReturning(payment);
  });
}

function proofOfAnswer(request: PaymentRequest, tokenId: Hex, signature: Hex): string {
  const value = { tokenId, signature };
  return ProofText.format({ request, evidence: { kind: "acknowledged", value } });
}

function otherMint({ charter }: Federation): Problem {
  return new Problem(Code.otherMint, `This request is for another mint than ${charter.name}.`);
}
