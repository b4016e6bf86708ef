// How an operation is put to a member: what happened, whether money moved, and what to do now.

import { wayOut, cashedOut, Code, DELAYS, paidOut, worth } from "../core/index.ts";
import type { Operation, OperationOf } from "../core/index.ts";
import { requestStory } from "./requests.ts";
import { figure, signed } from "./wording.ts";

export interface Wording extends Story {
  title: string;
  /** What it did to the balance, after fees. While it is pending, what it will do. */
  change: bigint;
  /** The figure to show beside it. */
  sum: string;
}

export interface Story {
  /** In place of its kind's. */
  title?: string;
  /** A word or two on where it stands, unless it is simply done. */
  badge?: string;
  tone: "good" | "plain" | "wait" | "bad";
  explanation: string;
  /** What could still cost the member money. */
  warning?: string;
}

/** Of one that is no part of a sale with other payments. */
export const wordingOf = (operation: Operation): Wording => wordingAmong([], operation);

export function wordingAmong(history: Operation[], operation: Operation): Wording {
  const { kind, status, amount, fee } = operation;
  const change = principalOf(operation) - fee;
  const isPlain = change === 0n || (status === "pending" && change > 0n);
  const sum = !isPlain ? signed(change) : amount > 0n ? figure(amount) : "";
  const story = storyOf(operation);
  return { title: TITLES[kind], ...story, ...requestStory(operation, story, history), change, sum };
}

/** Whether it has a line in the history. */
export function isWorthShowing(operation: Operation): boolean {
  const { kind, status, fee, lost, sequelOf } = operation;
  if (operation.hasLapsed) return !!operation.known || !!operation.untraced;
  if (kind === "change") return status === "failed" || fee > 0n;
  if (operation.followsLoss && status === "pending") return false;
  if (sequelOf !== undefined || operation.followsLoss)
    return status !== "done" || fee + lost + cashedOut(operation) > 0n;
  return kind !== "findDeposits" && (kind !== "faucet" || status !== "done");
}

/** Of a token whose notes were unspent. Of a locked one, the wallet asks about the largest only. */
export function unspentWording({ kind }: Operation): string {
  return kind === "lock"
    ? "The payee had not collected all of it when you asked."
    : "Nobody had collected it when you asked.";
}

const TITLES: Record<Operation["kind"], string> = {
  faucet: "Play money",
  transfer: "Paid from the reserve",
  deposit: "Deposit",
  send: "Sent",
  lock: "Sent, locked",
  receive: "Received",
  receiveLocked: "Received",
  redeem: "Redemption",
  change: "Making change",
  restore: "Restore",
  findDeposits: "Restore",
  overtaken: "Moved to another device",
  gone: "Spent elsewhere",
  void: "Lost by the mint",
};

const KEEPS_TRYING = "The wallet keeps trying, so do not do it again.";
const UNCHECKED =
  "The mint has not confirmed this money. If your 12 words or a copy of this wallet were used elsewhere, it may be spent already. The payee's wallet will tell once it is online.";
const RENEWED =
  "The mint lost some recent records, so the wallet renewed your money, for your 12 words to find it.";
const STILL_PAYS = "Whoever has the token can still spend it.";

function storyOf(operation: Operation): Story {
  const amount = figure(operation.amount);
  switch (operation.kind) {
    case "faucet":
      return operation.status === "pending"
        ? waiting(`The reserve has not answered about your play money. ${KEEPS_TRYING}`)
        : usual(operation, `${amount} of play money is in your account. Deposit it to spend it.`);
    case "transfer": {
      const way = wayOutOf(operation);
      const moved = `The reserve has moved ${amount} from your accounts to the other.`;
      return way ? orderedOut(operation, way) : usual(operation, moved);
    }
    case "deposit":
      return operation.status === "elsewhere"
        ? { badge: "On another device", tone: "plain", explanation: operation.problem.message }
        : usual(operation, "The money is in your wallet.");
    case "send":
      return sendStory(operation);
    case "lock":
      // Nobody else can spend a locked token, so here the wallet does know who did.
      return operation.status === "unclaimed"
        ? uncollected("Let the payee scan this. Only they can collect it.")
        : usual(operation, "The payee has collected it.");
    case "receive":
    case "receiveLocked":
      return receiveStory(operation);
    case "redeem":
      return redeemStory(operation);
    case "change":
      return usual(operation, "The mint made change, so that you could pay an exact amount.");
    case "restore":
      if (isRecovery(operation)) return recoveryStory(operation);
      if (operation.followsLoss) return { title: "Renewal", ...arrived(operation, RENEWED) };
      return { ...restoreStory(operation), warning: restoreWarning(operation) };
    case "findDeposits":
      return usual(operation, "The wallet has looked for unfinished deposits.");
    case "overtaken": {
      const explanation = operation.isByRestore
        ? `Your 12 words were entered on another device, and ${amount} has moved there. Use that device from now on.`
        : `Another device with your 12 words, or a copy of this one, has taken ${amount}. Any change is on that device. If you no longer have it, or have put back this browser's data, restore under "Backup and settings": that brings back the change.`;
      const theft = "If that was not you, someone else has your words: put no more money here.";
      return { badge: "Moved", tone: "bad", explanation: `${explanation} ${theft}` };
    }
    case "void": {
      const explanation = `${amount} has left your balance, because the mint has lost the keys that signed it. Restore under "Backup and settings": that brings back the money that you had before.`;
      return { badge: "Void", tone: "bad", explanation };
    }
    case "gone": {
      const explanation = `${amount} has left your balance. It came in a token that never became final, and has been spent. Anyone who had that token can have done it.`;
      return { badge: "Gone", tone: "bad", explanation };
    }
  }
}

function sendStory(operation: OperationOf<"send">): Story {
  const { status, amount, lost, seenSpent } = operation;
  if (status === "unclaimed" && seenSpent) {
    const explanation = `${figure(seenSpent)} of ${figure(amount)} is spent, by the payee or by anyone else who saw the token. You can take back no more than ${figure(amount - seenSpent)}.`;
    return { badge: "Partly spent", tone: "bad", explanation };
  }
  switch (status) {
    case "unclaimed":
      return {
        ...uncollected("Let the payee scan this. Whoever reads it first can take the money."),
        warning: operation.isUnchecked ? UNCHECKED : undefined,
      };
    case "pending":
      return {
        ...usual(operation, ""),
        ...(operation.step === "returning" && { badge: "Taking back" }),
      };
    case "done": {
      const explanation =
        "Someone has collected it: the payee, or anyone else who saw the token. The mint does not say who, so if in doubt, ask the payee.";
      return { badge: "Collected", tone: "plain", explanation };
    }
    case "overtaken": {
      const explanation =
        "Your 12 words were entered on another device. Unless the payee had collected this by then, they got nothing, and the money is on that device. Ask them, and pay again from there if need be.";
      return { badge: "May not be paid", tone: "bad", explanation };
    }
    case "returned": {
      const spent = lost > 0n ? `${figure(lost)} of it was already spent. ` : "";
      const explanation = `${spent}The token came back to this wallet. What that brought has its own line in the history.`;
      return { badge: "Returned", tone: "plain", explanation };
    }
    case "takenBack": {
      const explanation =
        lost > 0n
          ? `${figure(lost)} was already spent. The rest came back to this wallet.`
          : "The money came back to this wallet, and the token is worthless.";
      return { badge: "Taken back", ...usual(operation, explanation) };
    }
    case "failed": {
      // The token still pays, and a member who read "Failed" would pay again.
      const explanation = `${operation.problem.message} ${STILL_PAYS}`;
      return { badge: "Not taken back", tone: "bad", explanation };
    }
  }
}

function receiveStory(operation: OperationOf<"receive" | "receiveLocked">): Story {
  const { kind, status, lost, problem } = operation;
  switch (status) {
    case "pending": {
      const notFinal = { title: "Not received yet", badge: "Not final", tone: "wait" } as const;
      if (kind === "receive") {
        const explanation =
          "The token is real, but the payer can still spend it. It is final once your wallet has reached the mint.";
        return { ...notFinal, explanation, warning: "Your backup does not cover it until then." };
      }
      return {
        ...notFinal,
        explanation: "Only you can spend this. It is final once your wallet has reached the mint.",
        warning: operation.asked
          ? "Your backup may not cover it until then. If you lose this device first, you may need the payer's token again."
          : "Your backup does not cover it until then. If you lose this device first, you will need the payer's token again.",
      };
    }
    case "unknown":
      return {
        title: "Not received here",
        badge: "Not known",
        tone: "wait",
        explanation: problem.message,
      };
    case "failed": {
      if (problem.code === Code.alreadyPaid)
        return {
          title: "Not received",
          badge: "Paid before",
          tone: "wait",
          explanation: problem.message,
        };
      const story = { title: "Not received", ...usual(operation, "") };
      if (kind === "receiveLocked") return story;
      // After error 204 a token's notes join the balance as they are.
      if (problem.code !== Code.spent) story.explanation += ` ${STILL_PAYS}`;
      // A page that is put back from a backup carries on before anyone can tell it so.
      if (lost > 0n)
        story.warning =
          "Ask the payer to pay again, unless you have copied this browser's data: the other copy may have received it.";
      return story;
    }
    case "done":
      if (operation.returns !== undefined)
        return {
          title: "Came back",
          ...arrived(
            operation,
            "This was your own token, so it is no payment. The money is in your wallet again.",
          ),
        };
      return arrived(operation, "The money is in your wallet, and the payment is final.");
  }
}

/** It has taken one token, and is no restore to the member. */
export function isRecovery({ kind, tokenId }: Operation): boolean {
  return kind === "restore" && tokenId !== undefined;
}

function recoveryStory(operation: Operation): Story {
  if (operation.status === "pending") return { title: "Not received yet", ...usual(operation, "") };
  if (operation.problem) return { title: "Not received", ...usual(operation, "") };
  const explanation =
    "The money is in your wallet. It is a new payment, unless you took this token before on another device with your 12 words, or on a copy of this one.";
  return { title: "Received", ...arrived(operation, explanation) };
}

/** The account at the reserve that the member has named for it to pay. */
export function payeeAccountOf({ kind, payout, moves }: Operation): string | undefined {
  return kind === "transfer" ? moves?.at(-1)?.to : (payout?.account ?? undefined);
}

function wayOutOf(operation: Operation): ReturnType<typeof wayOut> {
  return wayOut(payeeAccountOf(operation) ?? "");
}

const CASHED_OUT = {
  bank: "The reserve's keeper transfers it to your bank account, which can take a few days. If the keeper cancels that or the bank sends it back, the money is under Deposit.",
  cash: "The cash waits for you at the counter, unless you have collected it.",
};

/** The wallet cannot see whether a bank has made the transfer. */
function orderedOut(operation: Operation, way: "bank" | "cash"): Story {
  return { ...(way === "bank" && { badge: "Ordered" }), ...usual(operation, CASHED_OUT[way]) };
}

function redeemStory(operation: OperationOf<"redeem">): Story {
  const way = wayOutOf(operation);
  if (way && operation.step !== "delivering") return orderedOut(operation, way);
  const account = operation.payout.account ? "the account" : "a new account of yours";
  if (operation.step !== "delivering")
    return usual(operation, `The reserve has paid ${figure(operation.amount)} into ${account}.`);
  const explanation = `The money has left your wallet, but the reserve has not confirmed that it is in ${account}. It will get there by itself, so do not do it again.`;
  return { badge: "On its way", tone: "wait", explanation };
}

function restoreStory(operation: OperationOf<"restore">): Story {
  if (operation.step === "searching")
    return waiting(
      "The wallet is looking for your money, and goes on as soon as the mint answers.",
    );
  if (operation.status === "offered") {
    const explanation = "Your money is found. It moves here once you agree to the fee.";
    return { badge: "Found", tone: "wait", explanation };
  }
  if (operation.hasLapsed)
    return {
      tone: "plain",
      explanation: "The money was spent first, so there was nothing to move.",
    };
  if (operation.amount > 0n) return arrived(operation, "Your money has moved to this device.");
  const explanation =
    "These 12 words have no cash at this mint. That leaves out any money in their accounts at the reserve.";
  return { badge: "No cash found", tone: "plain", explanation };
}

function restoreWarning({ lost, untraced }: OperationOf<"restore">): string | undefined {
  const warnings = [
    lost > 0n && "If a lost device spent some of it, restore again to find the change.",
    untraced &&
      `An older wallet made locked payments of ${figure(untraced)} in all, which are not in this history. If a payee has not got theirs, restore again under "Backup and settings", and give the address that you paid.`,
  ];
  return warnings.filter(Boolean).join(" ") || undefined;
}

/** Of money that was on its way in. */
function arrived(operation: Operation, done: string): Story {
  const { status, amount, lost } = operation;
  if (status !== "done" || lost === 0n || cashedOut(operation) > 0n) return usual(operation, done);
  const explanation = `Of ${figure(amount)}, ${figure(lost)} was already spent. You got the rest.`;
  return { badge: "Partly spent", tone: "bad", explanation };
}

/** What all kinds say alike. */
function usual(operation: Operation, done: string): Story {
  const { status, delay, problem } = operation;
  if (problem) return { badge: "Failed", tone: "bad", explanation: problem.message };
  if (delay)
    return { ...waiting(`${DELAYS[delay]} ${KEEPS_TRYING}`), badge: "Waiting for the reserve" };
  if (status === "pending") return waiting(`No answer has come yet. ${KEEPS_TRYING}`);
  if (cashedOut(operation) === 0n) return { tone: "good", explanation: done };
  const explanation = `The mint could not put ${figure(cashedOut(operation))} in your wallet, so that goes to a new account of yours at the reserve.`;
  return { badge: "Sent to your account", tone: "wait", explanation };
}

function waiting(explanation: string): Story {
  return { badge: "Waiting", tone: "wait", explanation };
}

function uncollected(explanation: string): Story {
  return { badge: "Not seen collected", tone: "wait", explanation };
}

/** What it did to the balance, fees aside. */
function principalOf(operation: Operation): bigint {
  const { kind, status, amount, lost, known = 0n, notes, problem } = operation;
  const isToken = kind === "receive" || kind === "receiveLocked" || kind === "restore";
  // Their money is at the reserve, and never in the balance.
  if (kind === "faucet" || kind === "transfer") return 0n;
  if (problem) return (isToken ? amount - known : 0n) - lost - paidOut(operation) - worth(notes);
  if (status === "offered") return -known;
  if (status === "takenBack") return -lost - cashedOut(operation);
  if (isToken || kind === "deposit") return amount - known - lost - cashedOut(operation);
  return kind === "change" ? 0n : known - amount;
}
