// The member's money at the reserve: paying it in, depositing it, and paying it on.

import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import { AccountText } from "../../core/index.ts";
import type { Props } from "../app.tsx";
import { useLoaded, useRepeatedly, useTask } from "../hooks.ts";
import { nextNumber, useFollowing } from "../lines.ts";
import { wordingOf } from "../outcomes.ts";
import { AccountsCard, OtherAccounts, RESERVE_PAUSE_MS, useAccounts } from "../parts/accounts.tsx";
import { CashOuts } from "../parts/cash-outs.tsx";
import { AmountField, CodeField } from "../parts/fields.tsx";
import { Form, Screen } from "../parts/layout.tsx";
import { PayIn, useEnrolment } from "../parts/pay-in.tsx";
import { ReviewedForm, useReview, type Proposal } from "../parts/review.tsx";
import { figure, gains, amountOf } from "../wording.ts";
import { Closing } from "./home.tsx";

const PLAY_MONEY = 10_000n;

export function Deposit(props: Props) {
  const { wallet, operations, windDown, blocked } = props;
  const [typed, setTyped] = useState("");
  const [review, follow] = [useReview(), useFollowing(operations, ["deposit", "transfer"])];
  const accounts = useAccounts(wallet, true, [operations.at(-1)?.status]);
  // An error says that the reserve is silent, or holds too little.
  useEffect(review.task.forgetError, [accounts.changes]);
  const waiting = operations.filter(
    ({ kind, status }) => kind === "deposit" && status === "pending",
  );
  const enrolment = useEnrolment(wallet);
  const fee = useLoaded(async () => (await wallet.reserveTerms()).transferFee, [enrolment]) ?? 0n;
  const holdings = accounts.holdings.filter(({ amount }) => amount > fee);
  const most = holdings.reduce((sum, { amount }) => sum + amount - fee, 0n);
  const wanted = amountOrZero(typed);
  const lacking = wanted > most ? wanted + fee - (accounts.holdings[0]?.amount ?? 0n) : 0n;
  const deposit = async (): Promise<Proposal> => {
    const amount = amountOf(typed);
    const quote = await wallet.quote("deposit", amount);
    const question = {
      title: `Deposit ${figure(amount)}?`,
      facts: gains(quote),
      yes: "Deposit it",
    };
    return {
      question: quote.fee || quote.reserveFee ? question : undefined,
      carryOut: (signal) => follow(review.task, () => wallet.deposit(amount, signal)),
    };
  };
  return (
    <Screen title={windDown ? "Reserve" : "Deposit"}>
      {blocked && <p class="notice bad">{blocked}</p>}
      {windDown && <Closing {...{ wallet, operations, windDown }} />}
      <AccountsCard {...{ wallet, windDown, accounts }} hasBank={!!enrolment?.bank} />
      {enrolment && <CashOuts wallet={wallet} isThorough />}
      {!windDown && !review.question && <PlayMoney {...{ wallet, operations }} />}
      {!review.task.isBusy &&
        waiting.map(({ amount }) => (
          <p class="notice wait">
            Your deposit of {figure(amount)} is waiting. The wallet keeps trying, so do not make it
            again.
          </p>
        ))}
      {!windDown && (
        <ReviewedForm review={review} action="Deposit" propose={deposit}>
          <AmountField
            value={typed}
            onChange={setTyped}
            hint="From your accounts at the reserve, into this wallet"
          />
          {most > 0n && (
            <button type="button" class="link" onClick={() => setTyped(figure(most))}>
              All of it
            </button>
          )}
        </ReviewedForm>
      )}
      {!windDown && enrolment && <PayIn {...{ wallet, enrolment, lacking }} />}
      {!!accounts.sum && (
        <a class="button" href="#cash-out">
          Take it out of the reserve
        </a>
      )}
      {!!accounts.sum && <PayOn {...props} />}
      <OtherAccounts wallet={wallet} />
    </Screen>
  );
}

function amountOrZero(typed: string): bigint {
  try {
    return amountOf(typed);
  } catch {
    return 0n;
  }
}

/** How money at the reserve gets to another mint, once this one takes no deposits. */
function PayOn({ wallet, operations, windDown }: Props): VNode {
  const [typed, setTyped] = useState("");
  const [account, setAccount] = useState("");
  const [review, follow] = [useReview(), useFollowing(operations, ["transfer"])];
  const pay = async (): Promise<Proposal> => {
    const to = AccountText.format(AccountText.parse(account));
    const { amount, reserveFee } = await wallet.quoteTransfer(
      to,
      typed.trim() ? amountOf(typed) : undefined,
    );
    return {
      question: {
        title: `Pay ${figure(amount)} to another account?`,
        facts: [
          { name: "To", value: to, isCode: true },
          { name: "The reserve's fee, on top", value: reserveFee ? figure(reserveFee) : "None" },
        ],
        caution: "You cannot take it back. The account must be at this reserve.",
        yes: "Pay it",
      },
      carryOut: (signal) => follow(review.task, () => wallet.transfer(to, amount, signal)),
    };
  };
  return (
    <details class="card" open={!!windDown}>
      <summary>Pay to another account</summary>
      <ReviewedForm review={review} action="Pay from the reserve" isMinor propose={pay}>
        <CodeField
          label="Account at the reserve"
          placeholder="hmaddr1…"
          value={account}
          onChange={setAccount}
          onScan={setAccount}
        />
        <CodeField
          label="How much"
          placeholder="Leave this empty for all of it"
          value={typed}
          onChange={setTyped}
        />
      </ReviewedForm>
    </details>
  );
}

function PlayMoney({ wallet, operations }: Pick<Props, "wallet" | "operations">): VNode | null {
  const [hasFaucet, setHasFaucet] = useState<boolean>();
  const [countBefore] = useState(nextNumber(operations));
  const task = useTask();
  const ask = async () => hasFaucet ?? setHasFaucet((await wallet.reserveTerms()).hasFaucet);
  useRepeatedly(ask, RESERVE_PAUSE_MS, [hasFaucet]);
  const last = operations.findLast(({ kind }) => kind === "faucet");
  const isWaiting = last?.status === "pending";
  const outcome =
    last && !task.isBusy && (isWaiting || last.number >= countBefore) && wordingOf(last);
  return (
    <>
      {outcome && <p class={`notice ${outcome.tone}`}>{outcome.explanation}</p>}
      {hasFaucet && (task.isBusy || !isWaiting) && (
        <Form
          task={task}
          action={`Get ${figure(PLAY_MONEY)} of play money`}
          isMinor
          onSubmit={() => wallet.faucet(PLAY_MONEY)}
        />
      )}
    </>
  );
}
