// How amounts and operations are put to a member.

import { Code, Problem, type Operation } from "../core/index.ts";

export interface Wording {
  title: string;
  /** A word or two on where it stands, unless it is simply done. */
  badge?: string;
  tone: "good" | "wait" | "bad";
  explanation: string;
  /** What it did to the balance, fees aside. */
  change: bigint;
}

export const figure = (amount: bigint) => amount.toLocaleString("en");
export const signed = (amount: bigint) =>
  amount < 0n ? `−${figure(-amount)}` : `+${figure(amount)}`;

export function when(timeMs: number): string {
  return new Date(timeMs).toLocaleString(undefined, {
    month: "short",
    day: "numeric",
    hour: "numeric",
    minute: "2-digit",
  });
}

export function parseAmount(typed: string): bigint {
  // A comma is a decimal point to many, so it passes only where it can be nothing but a separator.
  const text = typed.replace(/\s/g, "");
  if (!/^(\d+|\d{1,3}(,\d{3})+)$/.test(text))
    throw new Problem(Code.badAmount, "Type a whole number.");
  return BigInt(text.replaceAll(",", ""));
}

export function wordingOf(operation: Operation): Wording {
  const { kind, status, amount, lost, problem } = operation;
  const { title, sign, pending, done } = KINDS[kind];
  const change = sign * (kind === "send" ? amount : amount - lost);
  if (problem) {
    const failed = {
      badge: "Failed",
      tone: "bad",
      explanation: problem.message,
      change: 0n,
    } as const;
    return { title: title === "Received" ? "Not received" : title, ...failed };
  }
  if (status === "takenBack") {
    const explanation =
      lost > 0n
        ? `${figure(lost)} had been claimed. The rest is yours again.`
        : "The money is yours again, and the token is worthless.";
    return { title, badge: "Taken back", tone: "good", explanation, change: -lost };
  }
  if (status === "unclaimed") {
    const explanation =
      kind === "lock"
        ? "Only the payee can claim this, and needs no network to be sure of it."
        : "Let the payee scan this. Whoever reads it first can claim the money.";
    return { title, badge: "Not seen claimed", tone: "wait", explanation, change };
  }
  if (status === "pending") return { title, ...pending, change };
  if (lost > 0n && kind !== "send") {
    const explanation = `Of ${figure(amount)}, ${figure(lost)} was already spent. You got the rest.`;
    return { title, badge: "Partly spent", tone: "bad", explanation, change };
  }
  return { title, tone: "good", explanation: done, change };
}

const WAITING = {
  badge: "Waiting",
  tone: "wait",
  explanation: "The mint has not answered yet. The wallet keeps trying, so do not do it again.",
} as const;
const CLAIMED = "The payee has claimed it.";
const YOURS = "The money is yours. Nobody else can spend it.";

const KINDS: Record<
  Operation["kind"],
  {
    title: string;
    sign: bigint;
    pending: Pick<Wording, "badge" | "tone" | "explanation"> & { title?: string };
    done: string;
  }
> = {
  faucet: {
    title: "Play money",
    sign: 0n,
    pending: WAITING,
    done: "It is in your account at the reserve.",
  },
  deposit: {
    title: "Deposit",
    sign: 1n,
    pending: WAITING,
    done: "The notes are in your wallet, ready to spend.",
  },
  redeem: {
    title: "Redemption",
    sign: -1n,
    pending: WAITING,
    done: "The guardians have told the reserve to pay it.",
  },
  change: {
    title: "Making change",
    sign: 0n,
    pending: WAITING,
    done: "Notes were swapped for other sizes.",
  },
  restore: { title: "Restored", sign: 1n, pending: WAITING, done: YOURS },
  send: {
    title: "Sent",
    sign: -1n,
    pending: { ...WAITING, badge: "Taking back" },
    done: CLAIMED,
  },
  lock: { title: "Sent, locked", sign: -1n, pending: WAITING, done: CLAIMED },
  receive: {
    title: "Received",
    sign: 1n,
    pending: {
      title: "Not received yet",
      badge: "Not final",
      tone: "wait",
      explanation:
        "The notes are real, but the payer can still spend them until your wallet reaches the mint.",
    },
    done: YOURS,
  },
  receiveLocked: {
    title: "Received",
    sign: 1n,
    pending: {
      badge: "Final",
      tone: "good",
      explanation:
        "It is locked to you, so nobody else can spend it. It joins your balance when you are next online.",
    },
    done: YOURS,
  },
};
