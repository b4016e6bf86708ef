// The member's accounts at the reserve. Each that holds money is shown.

import type { VNode } from "preact";
import { useState } from "preact/hooks";
import type { Holding, Wallet } from "../../core/index.ts";
import type { Props } from "../app.tsx";
import { useIsLong, useIsOnline, useRepeatedly } from "../hooks.ts";
import { figure } from "../wording.ts";
import { Copy } from "./layout.tsx";
import { ReviewedForm, useReview, type Proposal } from "./review.tsx";

export const RESERVE_PAUSE_MS = 2000;

export interface Accounts {
  /** The standing account is the first. There are none while the reserve has not answered. */
  holdings: Holding[];
  sum: bigint | undefined;
  /** Counts how often the sum has changed, or the reserve has come back. */
  changes: number;
  /** The sum, or why there is none. */
  text: string;
}

/** It stops asking at the first answer, unless it `isWatching`. */
export function useAccounts(wallet: Wallet, isWatching: boolean, inputs: unknown[] = []): Accounts {
  const [answer, setAnswer] = useState<Omit<Accounts, "text">>();
  const [asking, setAsking] = useState<object>();
  const [isOnline, isLong] = [useIsOnline(), useIsLong(asking)];
  const isEnough = !isWatching && answer?.sum !== undefined;
  const ask = async () => {
    if (isEnough) return;
    setAsking({});
    const holdings = await wallet.reserveAccounts().catch(() => undefined);
    const sum = holdings?.reduce((all, { amount }) => all + amount, 0n);
    setAnswer((last) => {
      const isNew = !!last && sum !== undefined && sum !== last.sum;
      return { holdings: holdings ?? [], sum, changes: (last?.changes ?? 0) + Number(isNew) };
    });
    setAsking(undefined);
  };
  useRepeatedly(ask, RESERVE_PAUSE_MS, [isEnough, ...inputs]);
  const none = { holdings: [], sum: undefined, changes: answer?.changes ?? 0 };
  if (!isOnline) return { ...none, text: "Offline" };
  if (answer && answer.sum === undefined) return { ...none, text: "Not known" };
  if (isLong) return { ...none, text: "No answer yet" };
  return answer ? { ...answer, text: figure(answer.sum!) } : { ...none, text: "…" };
}

/** All that the words have at the reserve, with what waits there to be paid out. */
export function useWorthAtReserve(wallet: Wallet, isWatching: boolean): bigint | undefined {
  const { sum } = useAccounts(wallet, isWatching);
  const [waiting, setWaiting] = useState<bigint>();
  const isEnough = !isWatching && waiting !== undefined;
  const ask = async () => {
    if (isEnough) return;
    const cashOuts = await wallet.cashOuts({ isThorough: true }).catch(() => undefined);
    setWaiting(cashOuts?.reduce((all, { amount }) => all + amount, 0n));
  };
  useRepeatedly(ask, RESERVE_PAUSE_MS, [isEnough]);
  return sum === undefined || waiting === undefined ? undefined : sum + waiting;
}

export function AccountsCard(
  props: Pick<Props, "wallet" | "windDown"> & { accounts: Accounts; hasBank: boolean },
) {
  const { wallet, windDown, accounts, hasBank } = props;
  const [standing, ...others] = accounts.holdings;
  const payouts = others.filter(({ amount }) => amount > 0n);
  return (
    <section class="card">
      <p class="pair">
        <span>At the reserve</span>
        <output aria-label="At the reserve">{accounts.text}</output>
      </p>
      <small>
        {windDown || hasBank
          ? "This is your own address there."
          : "Money is paid in at this address."}
        {standing && payouts.length > 0 && ` It holds ${figure(standing.amount)}.`}
      </small>
      <Copy label="Your account" text={wallet.account} />
      {payouts.length > 0 && <small>Each redemption has an account of its own.</small>}
      {payouts.map(({ account, amount }) => (
        <div key={account} class="field">
          <b>{figure(amount)}</b>
          <Copy label={`Account with ${figure(amount)}`} text={account} />
        </div>
      ))}
    </section>
  );
}

/** Only the mint knows where another device's redemptions went. Asking it has a price, so the member decides. */
export function OtherAccounts({ wallet }: Pick<Props, "wallet">): VNode {
  const review = useReview();
  const [count, setCount] = useState<number>();
  const look = async (): Promise<Proposal> => ({
    question: {
      title: "Look for them?",
      facts: [],
      caution: "No money moves. The mint will see that your past payments were one person's.",
      yes: "Look",
    },
    carryOut: async () => (setCount(await wallet.findAccounts()), review.cancel()),
  });
  return (
    <details class="card">
      <summary>Redeemed on another device?</summary>
      <ReviewedForm review={review} action="Look for its accounts" isMinor propose={look}>
        <small>
          {count === undefined
            ? "The sum above has the accounts that this device knows."
            : `Accounts found: ${count}. The sum above now has them all.`}
        </small>
      </ReviewedForm>
    </details>
  );
}
