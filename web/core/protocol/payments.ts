// Asking for a payment, and proving that it was made. See `docs/payments.md`.

import { Code, Problem } from "../errors.ts";
import { AMOUNT_MAX, ID_BYTES_MAX, MEMO_BYTES_MAX, TIME_S_MAX, URL_BYTES_MAX } from "../limits.ts";
import { bytes32, oneOf, option, string, struct, u64, where } from "./borsh.ts";
import type { Hex, Value } from "./borsh.ts";
import type { Federation } from "./federation.ts";
import { lock, Payee } from "./locks.ts";
import { lengthen, verifyNotes, worth } from "./notes.ts";
import { hash, isSigned, sign, Signature } from "./signing.ts";
import { LockedNotes, textForm } from "./text.ts";

const Terms = struct({
  payee: Payee,
  amount: where(u64, (amount) => amount >= 1n && amount <= AMOUNT_MAX),
  id: where(string, (id) => isLine(id, ID_BYTES_MAX)),
  memo: where(string, (memo) => isLine(memo, MEMO_BYTES_MAX)),
  expiresS: option(where(u64, (time) => time <= TIME_S_MAX)),
  deliverTo: option(where(string, isDeliveryUrl)),
});
export type Terms = Value<typeof Terms>;

const PaymentRequest = where(struct({ terms: Terms, signature: Signature }), (it) =>
  isSigned(it.terms.payee.key, digestOf(it.terms), it.signature),
);
export type PaymentRequest = Value<typeof PaymentRequest>;
export const RequestText = textForm("hmrequest", PaymentRequest);

export const ProofText = textForm(
  "hmproof",
  struct({
    request: PaymentRequest,
    evidence: oneOf({
      locked: LockedNotes,
      acknowledged: struct({ tokenId: bytes32, signature: Signature }),
    }),
  }),
);

export const REFUSALS = [
  "invalid",
  "other_mint",
  "late",
  "too_little",
  "too_much",
  "spent",
  "stale",
  "unknown",
] as const;
export type Refusal = (typeof REFUSALS)[number];

/** What a shop says to a delivery. */
export type Answer =
  { status: "paid"; signature: Hex } | { status: "pending" } | { status: Refusal };

/** Names a request. The payee chooses its `id`, so that does not. */
export function digestOf(terms: Terms): Hex {
  return hash("payment-request", Terms.write(terms));
}

export function signRequest(terms: Terms, payeeSecret: Hex): PaymentRequest {
  return { terms, signature: sign(payeeSecret, digestOf(terms)) };
}

/** Names a token by its serials, whatever their order and the form of their signatures. */
export function tokenId(notes: { serial: Hex }[]): Hex {
  const serials = notes.map(({ serial }) => serial).sort();
  return hash("wallet/token", ...serials.map((serial) => bytes32.write(serial)));
}

/** What a payee signs once this token has paid the request. */
export function acknowledgement(terms: Terms, tokenId: Hex): Hex {
  return hash("payment-received", bytes32.write(digestOf(terms)), bytes32.write(tokenId));
}

export function isExpired({ expiresS }: Terms): boolean {
  return expiresS !== null && Date.now() >= Number(expiresS) * 1000;
}

/** The terms of the request that the proof shows to be paid. It throws if it shows no such thing. */
export function verifyProof(mint: Federation, text: string): Terms {
  const { request, evidence } = ProofText.parse(text);
  const { terms } = request;
  if (terms.payee.federation !== mint.id)
    throw new Problem(Code.otherMint, "That proof is from another mint.");
  if (evidence.kind === "acknowledged") {
    const { tokenId, signature } = evidence.value;
    if (isSigned(terms.payee.key, acknowledgement(terms, tokenId), signature)) return terms;
  } else {
    try {
      const notes = evidence.value.map((note) => ({
        ...note,
        ...lock(terms.payee, note),
        signature: lengthen(note.signature),
      }));
      verifyNotes(mint, notes);
      const areDistinct = new Set(notes.map(({ serial }) => serial)).size === notes.length;
      if (areDistinct && worth(notes) >= terms.amount) return terms;
    } catch (error) {
      if (!(error instanceof Problem)) throw error;
    }
  }
  throw new Problem(Code.falseProof, "That proof does not show that its request was paid.");
}

/** Whether it is short enough, and has no character that breaks a line or reorders the text round it. */
export function isLine(text: string, bytesMax: number): boolean {
  return (
    !/[\p{Cc}\p{Cs}\u2028-\u202e\u2066-\u2069]/u.test(text) &&
    new TextEncoder().encode(text).length <= bytesMax
  );
}

/** A user name in a URL could pass for its host. */
export function isDeliveryUrl(url: string): boolean {
  return (
    url.length <= URL_BYTES_MAX &&
    /^https?:\/\/[\w.:[\]-]+(\/[!-~]*)?$/.test(url) &&
    !url.includes("#")
  );
}
