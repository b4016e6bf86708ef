// What a member is told about an operation that has to do with a payment request.

import { ProofText, type Operation, type Refusal } from "../core/index.ts";
import type { Story } from "./outcomes.ts";
import { askedOf, isFinal, isFinalOffline, saleOf, type Sale } from "./sales.ts";
import { figure } from "./wording.ts";

/** What differs from the `usual` story of such an operation. */
export function requestStory(
  operation: Operation,
  usual: Story,
  history: Operation[],
): Partial<Story> {
  if (askedOf(operation, history)) return payeesStory(operation, usual, saleOf(operation, history));
  return operation.request ? payersStory(operation, usual) : {};
}

/** The badge is the whole sale's, since the goods are handed over on it. */
function payeesStory(operation: Operation, usual: Story, sale: Sale): Partial<Story> {
  if (operation.problem) return {};
  const { asked, got, unsettled, earlier } = sale;
  const own = operation.amount - operation.lost;
  const story: Story = isFinalOffline(operation)
    ? { ...usual, title: "Received", tone: "good", explanation: FINAL }
    : usual;
  const say = (...sentences: (string | false)[]) =>
    [
      earlier && (earlier.got - earlier.unsettled < earlier.asked ? PERHAPS_SECOND : SECOND),
      ...sentences,
    ]
      .filter(Boolean)
      .join(" ");
  const part = `This part, of ${figure(own)}, is ${isFinal(operation) ? "" : "not "}final.`;
  if (sale.isCut) return { ...story, badge: "Part of a sale", tone: "plain", explanation: part };
  if (got < asked) {
    const short = figure(asked - got);
    const explanation = say(
      `You asked for ${figure(asked)}, and ${short} is missing.`,
      got === own && operation.asked?.amount === asked ? story.explanation : part,
    );
    return { ...story, badge: `${short} missing`, tone: "bad", explanation };
  }
  if (got - unsettled < asked && got > own) {
    const explanation = say(
      `Of the ${figure(asked)} that you asked for, ${figure(asked - got + unsettled)} can still be lost, until your wallet has reached the mint.`,
      part,
    );
    return { ...story, title: "Not received yet", badge: "Not final", tone: "wait", explanation };
  }
  const explanation = say(
    got > own && `You asked for ${figure(asked)}, and ${figure(got)} has come in parts.`,
    got > asked && `That is ${figure(got - asked)} more than you asked for.`,
    got > own &&
      unsettled > 0n &&
      `But ${figure(unsettled)} of it is not final, so give nothing back for that yet.`,
    story.explanation,
  );
  const isPaid = isFinal(operation) && story.tone === "good";
  return { ...story, explanation, ...(isPaid && { badge: "Paid" }) };
}

function payersStory(operation: Operation, usual: Story): Partial<Story> {
  const { kind, status, lost, refusal, proof, isUndelivered, cheque, known } = operation;
  if (isUndelivered) {
    const explanation =
      "The shop has not answered yet. The wallet keeps trying, so do not pay again. If you are at its till, give the cashier the token below.";
    return { title: "Paying", badge: "Waiting", explanation };
  }
  if (kind === "send" && proof)
    return {
      title: "Paid",
      badge: "Paid",
      tone: "good",
      explanation: isByLedger(proof) ? CASHED : "The shop has confirmed it.",
    };
  if (kind === "send" && known) return { title: "Paid", explanation: PAID_ELSEWHERE };
  if (cheque && lost > 0n) {
    const explanation = `The shop has got nothing. ${figure(lost)} of this money was spent by another device with your 12 words, or by a copy of this one.`;
    return { title: "Not paid", badge: "Not paid", tone: "bad", explanation };
  }
  if (!refusal) return {};
  const why = REFUSALS[refusal];
  if (status === "pending")
    return { title: "Refused", explanation: `${why} The wallet is taking the money back.` };
  if (lost === 0n) {
    const explanation = `${why} ${usual.explanation}`;
    return { title: "Not paid", badge: "Refused", tone: "bad", explanation };
  }
  const explanation = `${why} But ${figure(lost)} of it is spent, and did not come back. The shop may have taken it, so ask them before you pay again.`;
  return { title: "May be paid", badge: "Not known", tone: "bad", explanation };
}

function isByLedger(proof: string): boolean {
  return ProofText.parse(proof).evidence.kind === "locked";
}

const CASHED =
  "The mint shows that the shop has taken this payment. If the shop denies that, show it the proof below.";
const PAID_ELSEWHERE =
  "Another device with your 12 words paid this request, and the payee has collected it.";
const SECOND = "This request had been paid already, so this is a second payment.";
const PERHAPS_SECOND =
  "An earlier payment for this request is not final, so give nothing back for that yet.";
const FINAL = "The payment is final. You can spend it once your wallet has reached the mint.";

const REFUSALS: Record<Refusal, string> = {
  invalid: "The shop could not use this payment.",
  other_mint: "The shop does not take this mint's money.",
  late: "The shop's request has expired, was cancelled, or was paid by someone else.",
  too_little: "The shop says that this is too little.",
  too_much: "The shop says that this is too much.",
  spent: "The shop says that some of this money was already spent.",
  stale: "The mint changed its keys while this was on its way. You can pay again.",
  unknown: "The shop has lost its records, and cannot tell whether it took this payment.",
};
