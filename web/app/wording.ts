// How amounts and operations are put to a member.

import {
  cashedOut,
  Code,
  mayBeDoneElsewhere,
  paidOut,
  Problem,
  worth,
  type Operation,
} from "../core/index.ts";

export interface Wording {
  title: string;
  /** A word or two on where it stands, unless it is simply done. */
  badge?: string;
  tone: "good" | "plain" | "wait" | "bad";
  explanation: string;
  /** What could still cost the member this money. */
  warning?: string;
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
  // To many a comma or a space comes before the cents, so each passes only between groups of three.
  const text = typed.trim();
  if (!/^(\d+|[1-9]\d{0,2}((,\d{3})+|(\s\d{3})+))$/.test(text))
    throw new Problem(Code.badAmount, "Type a whole number.");
  return BigInt(text.replace(/\D/g, ""));
}

export function wordingOf(operation: Operation): Wording {
  const { kind, status, amount, lost, known = 0n, seenSpent, problem } = operation;
  const { title, sign, pending, done } = KINDS[kind];
  const change = sign * (kind === "send" ? amount : amount - known - lost);
  const again =
    kind === "restore" && lost > 0n
      ? "If a lost device spent these notes, restore again to find its change."
      : undefined;
  if (problem && mayBeDoneElsewhere(operation)) {
    const explanation = problem.message;
    return { title, badge: "Not known", tone: "wait", explanation, change: leftBy(operation) };
  }
  // The reserve has moved the money, and a member who read "Failed" would deposit again.
  if (kind === "deposit" && problem?.code === Code.spent) {
    const explanation = problem.message;
    return { title, badge: "On another device", tone: "plain", explanation, change: 0n };
  }
  // The token still pays, and a member who read "Failed" would pay again.
  if (kind === "send" && problem) {
    const explanation = `${problem.message} ${STILL_PAYS}`;
    return { title, badge: "Not taken back", tone: "bad", explanation, change: leftBy(operation) };
  }
  if (problem) {
    // After error 204 a token's notes join the balance as they are.
    const isShared = kind === "receive" && problem.code !== Code.spent;
    const failed = {
      badge: "Failed",
      tone: "bad",
      explanation: isShared ? `${problem.message} ${STILL_PAYS}` : problem.message,
      change: leftBy(operation),
    } as const;
    // A page that is put back from a backup carries on before anyone can tell it so.
    const warning =
      kind === "receive" && lost > 0n
        ? "If this browser's data was copied while the token waited here, the other copy may have received it."
        : again;
    return { title: title === "Received" ? "Not received" : title, warning, ...failed };
  }
  const out = cashedOut(operation);
  if (out > 0n && status !== "pending") {
    const explanation = `The mint has stopped issuing notes, so ${figure(out)} goes to your account at the reserve instead. That is not private: whoever knows the amount can find your account.`;
    const rest = (kind === "send" ? -lost : change) - out;
    const badge = "Paid to your account";
    return { title, badge, tone: "wait", explanation, warning: again, change: rest };
  }
  if (status === "pending" && operation.isBacklogged) {
    const explanation =
      "Too many payouts are waiting for the reserve, which is slow or down. Payments still work. Do not repeat this: the wallet carries on by itself.";
    return { title, badge: "Waiting for the reserve", tone: "wait", explanation, change };
  }
  if (status === "takenBack") {
    const explanation =
      lost > 0n
        ? `${figure(lost)} was already spent. The rest came back to this wallet.`
        : "The money came back to this wallet, and the token is worthless.";
    return { title, badge: "Taken back", tone: "good", explanation, change: -lost };
  }
  if (status === "returned") {
    const explanation =
      "The token came back to this wallet. What that brought has its own line in the history.";
    return { title, badge: "Returned", tone: "plain", explanation, change };
  }
  if (status === "unclaimed" && seenSpent) {
    const explanation = `${figure(seenSpent)} of ${figure(amount)} is spent, by the payee or by anyone else who saw the token. You can take back no more than ${figure(amount - seenSpent)}.`;
    return { title, badge: "Partly spent", tone: "bad", explanation, change };
  }
  if (status === "unclaimed") {
    const explanation =
      kind === "lock"
        ? "Only the payee can claim this, and needs no network to be sure of it."
        : "Let the payee scan this. Whoever reads it first can claim the money.";
    const warning = operation.isUnchecked
      ? "The mint did not answer, so these notes were not checked. They are worthless if your 12 words have been restored on another device."
      : undefined;
    return { title, badge: "Not seen claimed", tone: "wait", explanation, warning, change };
  }
  if (status === "pending") return { title, ...pending, change };
  if (kind === "send") return { title, badge: "Spent", tone: "plain", explanation: done, change };
  if (kind === "overtaken" && operation.isExposed) {
    const explanation = `Notes worth ${figure(amount)} have left your balance. They were in a token that the mint did not reissue, and are now spent. Anyone who had that token can have done it.`;
    return { title: "Spent elsewhere", badge: "Gone", tone: "bad", explanation, change };
  }
  if (kind === "overtaken") {
    const explanation = `Another device with your 12 words has taken ${figure(amount)}, by a restore or a payment. ${done}`;
    return { title, badge: "Gone", tone: "bad", explanation, change };
  }
  if (kind === "restore" && amount === 0n) {
    const explanation = "The mint has no unspent notes for this wallet's 12 words to take back.";
    return { title: "Restore", badge: "No notes found", tone: "plain", explanation, change };
  }
  if (lost > 0n) {
    const explanation = `Of ${figure(amount)}, ${figure(lost)} was already spent. You got the rest.`;
    return { title, badge: "Partly spent", tone: "bad", explanation, warning: again, change };
  }
  return { title, tone: "good", explanation: done, change };
}

/** Whether it has a line in the history. */
export function isWorthShowing(operation: Operation): boolean {
  const { kind, status, fee, lost, sequelOf } = operation;
  if (kind === "change") return status === "failed" || fee > 0n;
  if (sequelOf !== undefined) return status !== "done" || fee + lost + cashedOut(operation) > 0n;
  return kind !== "faucet" || status !== "done";
}

/** Of a token whose notes were unspent. Of a locked one, the wallet asks about the largest only. */
export function unspentWording({ kind }: Operation): string {
  return kind === "lock"
    ? "The payee had not claimed all of it when you asked."
    : "Nobody had claimed it when you asked.";
}

/** What a failed operation did to the balance, fees aside. */
function leftBy(operation: Operation): bigint {
  const { kind, amount, lost, known = 0n, notes } = operation;
  const brought = KINDS[kind].sign > 0n && kind !== "deposit" ? amount - known : 0n;
  return brought - lost - paidOut(operation) - worth(notes);
}

const WAITING = {
  badge: "Waiting",
  tone: "wait",
  explanation: "No answer has come yet. The wallet keeps trying, so do not do it again.",
} as const;
const STILL_PAYS = "Whoever has the token can still spend them.";
const REISSUED = "The mint has reissued it to this wallet, so the token cannot be spent again.";

const KINDS: Record<
  Operation["kind"],
  {
    title: string;
    sign: bigint;
    pending: Pick<Wording, "badge" | "tone" | "explanation" | "warning"> & { title?: string };
    done: string;
  }
> = {
  faucet: {
    title: "Play money",
    sign: 0n,
    pending: WAITING,
    done: "It was put in your account at the reserve.",
  },
  deposit: {
    title: "Deposit",
    sign: 1n,
    pending: WAITING,
    done: "The mint has issued the notes to this wallet.",
  },
  redeem: {
    title: "Redemption",
    sign: -1n,
    pending: WAITING,
    done: "The guardians have signed the order for the reserve to pay it.",
  },
  change: {
    title: "Making change",
    sign: 0n,
    pending: WAITING,
    done: "Notes were swapped for other sizes.",
  },
  restore: {
    title: "Restored",
    sign: 1n,
    pending: WAITING,
    done: "The mint has reissued the notes to this wallet.",
  },
  overtaken: {
    title: "To another device",
    sign: -1n,
    pending: WAITING,
    done: "If that was not you, someone else has your words.",
  },
  send: {
    title: "Sent",
    sign: -1n,
    pending: { ...WAITING, badge: "Taking back" },
    done: "The token is spent. The mint does not say by whom: the payee, anyone else who saw it, or a restore with your 12 words. If in doubt, ask the payee.",
  },
  // Nobody else can spend a locked token, so here the wallet does know who did.
  lock: { title: "Sent, locked", sign: -1n, pending: WAITING, done: "The payee has claimed it." },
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
    done: REISSUED,
  },
  receiveLocked: {
    title: "Received",
    sign: 1n,
    pending: {
      badge: "Final",
      tone: "good",
      explanation:
        "It is locked to you, so nobody else can spend it. It joins your balance when you are next online.",
      warning:
        "Your backup does not cover it until then. If you lose this device first, you will need the payer's token again.",
    },
    done: REISSUED,
  },
};
