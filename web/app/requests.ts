// What a member is told about an operation that has to do with a payment request.

import { missing, type Operation, type Refusal } from "../core/index.ts";
import type { Story } from "./outcomes.ts";
import { figure } from "./wording.ts";

/** What differs from the `usual` story of such an operation. */
export function requestStory(operation: Operation, usual: Story): Partial<Story> {
  if (operation.asked) return payeesStory(operation, usual);
  return operation.request ? payersStory(operation, usual) : {};
}

export function isFinalOffline({ status, isFinal }: Operation): boolean {
  return status === "pending" && !!isFinal;
}

function payeesStory(operation: Operation, usual: Story): Partial<Story> {
  if (operation.problem) return {};
  const [short, asked] = [missing(operation), figure(operation.asked!.amount)];
  const isFinal = operation.status === "done" || isFinalOffline(operation);
  const story: Story = isFinalOffline(operation)
    ? { ...usual, title: "Received", tone: "good", explanation: FINAL }
    : usual;
  const after = (lead: string) => `${lead} ${story.explanation}`;
  if (short > 0n) {
    const explanation = after(`You asked for ${asked}, and ${figure(short)} is missing.`);
    return { ...story, badge: `${figure(short)} missing`, tone: "bad", explanation };
  }
  const explanation =
    short < 0n ? after(`That is ${figure(-short)} more than you asked for.`) : story.explanation;
  return { ...story, explanation, ...(isFinal && story.tone === "good" && { badge: "Paid" }) };
}

function payersStory(operation: Operation, usual: Story): Partial<Story> {
  const { kind, status, lost, refusal, proof, isUndelivered } = operation;
  if (isUndelivered) {
    const explanation =
      "The shop has not answered yet. The wallet keeps trying, so do not pay again. If you are at its till, let it scan this.";
    return { title: "Paying", badge: "Waiting", explanation };
  }
  if (kind === "send" && proof)
    return {
      title: "Paid",
      badge: "Paid",
      tone: "good",
      explanation: "The shop has confirmed it.",
    };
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

const FINAL = "The payment is final. You can spend it once your wallet has reached the mint.";

const REFUSALS: Record<Refusal, string> = {
  invalid: "The shop could not use this payment.",
  other_mint: "The shop does not take this mint's money.",
  late: "The shop's request has expired, was cancelled, or was paid by someone else.",
  too_little: "The shop says that this is too little.",
  too_much: "The shop says that this is too much.",
  spent: "The shop says that some of this money was already spent.",
};
