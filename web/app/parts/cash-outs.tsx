// Money that has left the wallet and is still the member's: at the counter, or before the keeper's transfer.

import type { VNode } from "preact";
import { useState } from "preact/hooks";
import type { CashOut, Wallet } from "../../core/index.ts";
import { useRepeatedly } from "../hooks.ts";
import { figure } from "../wording.ts";
import { ReviewedForm, useReview, type Proposal } from "./review.tsx";

const PAUSE_MS = 10_000;

export function CashOuts({ wallet, isThorough }: { wallet: Wallet; isThorough?: boolean }): VNode {
  const [waiting, setWaiting] = useState<CashOut[]>([]);
  const review = useReview();
  const look = async () => setWaiting(await wallet.cashOuts({ isThorough }));
  useRepeatedly(look, PAUSE_MS, [wallet]);
  const recall = async (): Promise<Proposal> => ({
    question: {
      title: "Move what waits at the counter to your account?",
      facts: [],
      yes: "Move it",
    },
    async carryOut() {
      await wallet.recallCash();
      await look();
      review.cancel();
      review.task.go("deposit");
    },
  });
  return (
    <>
      {waiting.map(({ amount, payee }) =>
        payee ? (
          <p class="notice wait">
            {figure(amount)} waits for the keeper's transfer to {payee.iban}.
          </p>
        ) : (
          <ReviewedForm review={review} action="Bring it back" isMinor propose={recall}>
            <p class="notice wait">{figure(amount)} waits for you at the counter.</p>
          </ReviewedForm>
        ),
      )}
    </>
  );
}
