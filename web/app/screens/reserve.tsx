// Money in from the reserve, and out to it.

import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { AccountText } from "../../core/index.ts";
import type { Props } from "../app.tsx";
import { useIsOnline, useRepeatedly, useTask } from "../hooks.ts";
import { wordingOf } from "../outcomes.ts";
import { AmountField, CodeField } from "../parts/fields.tsx";
import { Copy, Form, Screen } from "../parts/layout.tsx";
import { ReviewedForm, useReview, type Proposal } from "../parts/review.tsx";
import { costs, figure, gains, amountOf } from "../wording.ts";
import { Closing } from "./home.tsx";

const PLAY_MONEY = 10_000n;
const RESERVE_PAUSE_MS = 2000;

export function Deposit({ wallet, operations, windDown, blocked }: Props) {
  const [typed, setTyped] = useState("");
  const review = useReview();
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
      async carryOut(signal) {
        review.task.go(`history/${(await wallet.deposit(amount, signal)).number}`, "replace");
      },
    };
  };
  return (
    <Screen title="Deposit">
      {blocked && <p class="notice bad">{blocked}</p>}
      {windDown && <Closing windDown={windDown} />}
      <Account {...{ wallet, operations }} />
      {!review.question && <PlayMoney {...{ wallet, operations }} />}
      <ReviewedForm review={review} action="Deposit" propose={deposit}>
        <AmountField
          value={typed}
          onChange={setTyped}
          hint="From your account at the reserve, into this wallet"
        />
      </ReviewedForm>
    </Screen>
  );
}

export function Redeem({ wallet, balance }: Props) {
  const [typed, setTyped] = useState("");
  const [isForOther, setIsForOther] = useState(false);
  const [account, setAccount] = useState("");
  const review = useReview();
  const redeem = async (): Promise<Proposal> => {
    const amount = amountOf(typed);
    const to = isForOther ? AccountText.format(AccountText.parse(account)) : undefined;
    const isOwn = !to || to === wallet.account;
    const payee = { name: "To", value: isOwn ? "Your account at the reserve" : to, isCode: !isOwn };
    return {
      question: {
        title: isOwn ? `Redeem ${figure(amount)}?` : `Pay ${figure(amount)} to another account?`,
        facts: [payee, ...costs(await wallet.quote("redeem", amount))],
        caution: isOwn ? undefined : "You cannot take it back.",
        yes: "Redeem it",
      },
      async carryOut(signal) {
        review.task.go(`history/${(await wallet.redeem(amount, to, signal)).number}`, "replace");
      },
    };
  };
  return (
    <Screen title="Redeem">
      <ReviewedForm review={review} action="Redeem" propose={redeem}>
        <AmountField
          value={typed}
          onChange={setTyped}
          hint={`Out of this wallet's ${figure(balance.spendable)}, to ${isForOther ? "another" : "your"} account at the reserve`}
        />
        <label class="card choice">
          <input type="checkbox" checked={isForOther} onChange={() => setIsForOther(!isForOther)} />
          <b>Pay it to another account</b>
        </label>
        {isForOther && (
          <CodeField
            label="Account at the reserve"
            placeholder="hmaddr1…"
            value={account}
            onChange={setAccount}
            onScan={setAccount}
          />
        )}
      </ReviewedForm>
    </Screen>
  );
}

function Account({ wallet, operations }: Pick<Props, "wallet" | "operations">) {
  const [held, setHeld] = useState("…");
  const isOnline = useIsOnline();
  const ask = async () => setHeld(await wallet.reserveBalance().then(figure, () => "Not known"));
  useRepeatedly(ask, RESERVE_PAUSE_MS, [operations.at(-1)?.status]);
  return (
    <section class="card">
      <p class="pair">
        <span>Your account at the reserve</span>
        <output aria-label="At the reserve">{!isOnline ? "Offline" : held}</output>
      </p>
      <Copy label="Your account" text={wallet.account} />
    </section>
  );
}

function PlayMoney({ wallet, operations }: Pick<Props, "wallet" | "operations">): VNode | null {
  const [hasFaucet, setHasFaucet] = useState<boolean>();
  const [countBefore] = useState((operations.at(-1)?.number ?? -1) + 1);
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
