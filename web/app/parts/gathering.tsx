// A restore learns the accounts of redemptions from the mint. Once that is off, the words are sure only of the standing one.

import type { VNode } from "preact";
import type { Props } from "../app.tsx";
import { useLoaded } from "../hooks.ts";
import { useFollowing } from "../lines.ts";
import { figure } from "../wording.ts";
import { useAccounts } from "./accounts.tsx";
import { ReviewedForm, useReview, type Proposal } from "./review.tsx";

export function Gathering({
  wallet,
  operations,
}: Pick<Props, "wallet" | "operations">): VNode | null {
  const [review, follow] = [useReview(), useFollowing(operations, ["transfer"])];
  const [, ...others] = useAccounts(wallet, false).holdings;
  const terms = useLoaded(() => wallet.reserveTerms(), [others.length]);
  // An account that holds no more than the reserve's fee can pay nothing.
  const movable = others.filter(({ amount }) => amount > (terms?.transferFee ?? 0n));
  const sum = movable.reduce((all, { amount }) => all + amount, 0n);
  const gather = async (): Promise<Proposal> => {
    const { amount, reserveFee } = await wallet.quoteTransfer(wallet.account);
    return {
      question: {
        title: `Move ${figure(amount)} to your own address?`,
        facts: [
          { name: "The reserve's fee, on top", value: reserveFee ? figure(reserveFee) : "None" },
        ],
        caution: "Anyone can then see that these redemptions were one person's.",
        yes: "Move it",
      },
      carryOut: (signal) =>
        follow(review.task, () => wallet.transfer(wallet.account, amount, signal)),
    };
  };
  if (sum === 0n) return null;
  return (
    <ReviewedForm review={review} action="Put it in reach of my words" propose={gather}>
      <p class="notice wait">
        Once the mint is off, your 12 words may not find the {figure(sum)} that you redeemed
        earlier. Move it to your own address at the reserve.
      </p>
    </ReviewedForm>
  );
}
