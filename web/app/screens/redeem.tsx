// Money out: to the member's bank, in cash, or to an account at the reserve.

import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { AccountText, type BankAccount, type Wallet } from "../../core/index.ts";
import type { Props } from "../app.tsx";
import { bankDetails, expectMoney, remember } from "../bank-details.ts";
import { useLoaded } from "../hooks.ts";
import { useFollowing } from "../lines.ts";
import { useAccounts } from "../parts/accounts.tsx";
import { AmountField, CodeField, TextField } from "../parts/fields.tsx";
import { Screen } from "../parts/layout.tsx";
import { ReviewedForm, useReview, type Proposal, type Question } from "../parts/review.tsx";
import { Unspendable } from "../parts/unspendable.tsx";
import { amountOf, costs, figure } from "../wording.ts";

const WAYS = { bank: "To my bank", cash: "In cash", reserve: "To the reserve" } as const;
type Way = keyof typeof WAYS;

interface Prepared {
  to: string;
  amount: bigint;
  question: Omit<Question, "yes">;
}

export function Redeem(props: Props): VNode {
  const { wallet, balance, operations, windDown } = props;
  const [typed, setTyped] = useState("");
  const [isForOther, setIsForOther] = useState(false);
  const [account, setAccount] = useState("");
  const [review, follow] = [useReview(balance.spendable), useFollowing(operations, ["redeem"])];
  const { way, fields, prepare } = useWayOut(wallet, ["cash", "reserve"]);
  const toReserve = (amount: bigint) => {
    const usual = windDown && wallet.account;
    const to = isForOther ? AccountText.format(AccountText.parse(account)) : usual;
    const isOwn = !to || to === wallet.account;
    const own = to ? "Your account at the reserve" : "A new account of yours at the reserve";
    const question = {
      title: isOwn ? `Redeem ${figure(amount)}?` : `Pay ${figure(amount)} to another account?`,
      facts: [{ name: "To", value: isOwn ? own : to, isCode: !isOwn }],
      caution: isOwn ? undefined : "You cannot take it back.",
    };
    return { to, amount, question };
  };
  const redeem = async (): Promise<Proposal> => {
    const asked = amountOf(typed);
    const { to, amount, question } =
      way === "reserve" ? toReserve(asked) : await prepare(asked, asked === balance.spendable);
    const quote = await wallet.quote("redeem", amount);
    return {
      question: { ...question, facts: [...question.facts, ...costs(quote)], yes: "Redeem it" },
      carryOut: (signal) => follow(review.task, () => wallet.redeem(amount, to, signal, quote.fee)),
    };
  };
  const where = `, to ${isForOther ? "another account" : windDown ? "your account" : "a new account of yours"} at the reserve`;
  return (
    <Screen title="Redeem">
      <ReviewedForm review={review} action="Redeem" propose={redeem}>
        <AmountField
          value={typed}
          onChange={setTyped}
          hint={`Out of this wallet's ${figure(balance.spendable)}${way === "reserve" ? where : ""}`}
        />
        <button type="button" class="link" onClick={() => setTyped(figure(balance.spendable))}>
          All of it
        </button>
        <Unspendable {...props} class="quiet centred" />
        {fields}
        {way === "reserve" && (
          <label class="card choice">
            <input
              type="checkbox"
              checked={isForOther}
              onChange={() => setIsForOther(!isForOther)}
            />
            <b>Pay it to another account</b>
          </label>
        )}
        {way === "reserve" && isForOther && (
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

/** For money that is at the reserve already. The mint has no part in it. */
export function CashOut({ wallet, operations }: Props): VNode {
  const [typed, setTyped] = useState("");
  const [review, follow] = [useReview(), useFollowing(operations, ["transfer"])];
  const { fields, prepare } = useWayOut(wallet, ["cash"]);
  const accounts = useAccounts(wallet, false);
  const pay = async (): Promise<Proposal> => {
    const { to, amount, question } = await prepare(amountOf(typed), false);
    const { reserveFee } = await wallet.quoteTransfer(to, amount);
    const fee = {
      name: "The reserve's fee, on top",
      value: reserveFee ? figure(reserveFee) : "None",
    };
    return {
      question: { ...question, facts: [...question.facts, fee], yes: "Take it out" },
      carryOut: (signal) => follow(review.task, () => wallet.transfer(to, amount, signal)),
    };
  };
  return (
    <Screen title="Take money out">
      <ReviewedForm review={review} action="Go on" propose={pay}>
        <AmountField value={typed} onChange={setTyped} hint={`At the reserve: ${accounts.text}`} />
        {fields}
      </ReviewedForm>
    </Screen>
  );
}

/** The choice between a bank and the `others`, of which the last is the default until a bank is known. */
function useWayOut(wallet: Wallet, others: Way[]) {
  const [known] = useState(() => bankDetails(wallet));
  const [way, setWay] = useState<Way>(known.hasBank ? "bank" : others.at(-1)!);
  const [bank, setBank] = useState<BankAccount>(known.payee ?? { iban: "", name: "" });
  const hasBank = useLoaded(
    async () => wallet.mint.unit && (known.hasBank || wallet.reserveHasBank()),
    [],
  );
  const ways: Way[] = (hasBank ?? known.hasBank) ? ["bank", ...others] : others;
  /** If the member has `asked` for all, what is finer than a bank counts stays behind. */
  const prepare = async (asked: bigint, isAll: boolean): Promise<Prepared> => {
    const { cashOut, payee, reference, step } = await wallet.enrol(
      way === "bank" ? bank : undefined,
    );
    const amount = isAll && asked > step ? asked - (asked % step) : asked;
    if (amount % step !== 0n) throw new Error(`The amount must be a multiple of ${figure(step)}.`);
    if (payee) remember(wallet, { hasBank: true, payee });
    expectMoney(wallet);
    const question = payee
      ? {
          title: `Transfer ${figure(amount)} to this bank account?`,
          facts: [
            { name: "To", value: payee.name, isQuoted: true },
            { name: "IBAN", value: payee.iban, isCode: true },
          ],
          caution: "You cannot take it back.",
        }
      : {
          title: `Take ${figure(amount)} in cash?`,
          facts: [{ name: "Your reference", value: reference }],
          caution: "Do this at the counter. Whoever knows your reference can collect it.",
        };
    return { to: cashOut, amount, question };
  };
  const fields = (
    <>
      <div class="ways" role="radiogroup" aria-label="Where to">
        {ways.map((it) => (
          <label key={it} class="card">
            <input type="radio" name="way" checked={way === it} onChange={() => setWay(it)} />
            {WAYS[it]}
          </label>
        ))}
      </div>
      {way === "bank" && (
        <>
          <TextField
            label="Your IBAN"
            value={bank.iban}
            onChange={(iban) => setBank({ ...bank, iban })}
          />
          <TextField
            label="The account holder's name"
            value={bank.name}
            onChange={(name) => setBank({ ...bank, name })}
          />
        </>
      )}
    </>
  );
  return { way, fields, prepare };
}
