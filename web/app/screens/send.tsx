import { useState } from "preact/hooks";
import { PayeeText } from "../../core/index.ts";
import type { Props } from "../app.tsx";
import { useIsOnline } from "../hooks.ts";
import { useFollowing } from "../lines.ts";
import { AmountField, CodeField } from "../parts/fields.tsx";
import { Screen } from "../parts/layout.tsx";
import { ReviewedForm, useReview, type Proposal } from "../parts/review.tsx";
import { Unspendable } from "../parts/unspendable.tsx";
import { costs, figure, amountOf } from "../wording.ts";
import { News } from "./home.tsx";

export function Send(props: Props) {
  const { wallet, balance, operations, offlineReach } = props;
  const [typed, setTyped] = useState("");
  const [isLocked, setIsLocked] = useState(false);
  const [address, setAddress] = useState("");
  const [review, isOnline] = [useReview(balance.spendable), useIsOnline()];
  const follow = useFollowing(operations, ["send", "lock"]);
  const send = async (): Promise<Proposal> => {
    const amount = amountOf(typed);
    const quote = await wallet.quote("send", amount);
    const question = { title: `Send ${figure(amount)}?`, facts: costs(quote), yes: "Send it" };
    return {
      question: quote.fee > 0n ? question : undefined,
      carryOut: (signal) => follow(review.task, () => wallet.send(amount, signal, quote.fee)),
    };
  };
  const lock = async (): Promise<Proposal> => {
    const [amount, payee] = [amountOf(typed), PayeeText.format(PayeeText.parse(address))];
    const quote = await wallet.quote("lock", amount);
    return {
      question: {
        title: `Send ${figure(amount)}?`,
        facts: [{ name: "To", value: payee, isCode: true }, ...costs(quote)],
        caution: "You cannot take it back.",
        yes: "Send it",
      },
      carryOut: (signal) =>
        follow(review.task, () => wallet.lock(amount, payee, signal, quote.fee)),
    };
  };
  return (
    <Screen title="Send">
      <News {...props} />
      <ReviewedForm
        review={review}
        action={isLocked ? "Lock and show the payment" : "Show the payment"}
        propose={isLocked ? lock : send}
      >
        <AmountField
          value={typed}
          onChange={setTyped}
          hint={`Your balance is ${figure(balance.spendable)}`}
        />
        <Unspendable {...props} class="quiet centred" />
        {!isOnline && offlineReach < balance.spendable && (
          <p class="notice wait">
            {offlineReach > 0n
              ? `While offline you can pay any amount up to ${figure(offlineReach)}, and only some larger ones.`
              : "While offline you can pay only some amounts."}{" "}
            Type yours, and the wallet will name the nearest.
          </p>
        )}
        <label class="card choice">
          <input type="checkbox" checked={isLocked} onChange={() => setIsLocked(!isLocked)} />
          <span>
            <b>Lock it to the payee</b>
            <small>Only they can then spend it. You must be online, and cannot take it back.</small>
          </span>
        </label>
        {isLocked && (
          <CodeField
            label="The payee's address"
            placeholder="hmpayee1…"
            value={address}
            onChange={setAddress}
            onScan={setAddress}
          />
        )}
      </ReviewedForm>
      {!review.question && (
        <a class="card choice" href="#pay">
          <span>
            <b>Pay a request</b>
            <small>Scan or paste the code that a shop or a payee shows you.</small>
          </span>
        </a>
      )}
    </Screen>
  );
}
