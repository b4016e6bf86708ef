// How to pay money in from a bank or at a counter, and the news that it has come.

import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { paymentCode, type Enrolment, type Wallet } from "../../core/index.ts";
import { bankDetails, expectMoney, remember } from "../bank-details.ts";
import { useRepeatedly } from "../hooks.ts";
import { figure } from "../wording.ts";
import { RESERVE_PAUSE_MS } from "./accounts.tsx";
import { Copy } from "./layout.tsx";
import { Qr } from "./qr.tsx";

const ARRIVAL_PAUSE_MS = 30_000;

export function useEnrolment(wallet: Wallet): Enrolment | undefined {
  const [enrolment, setEnrolment] = useState<Enrolment>();
  const ask = async () => {
    if (enrolment) return;
    const answer = await wallet.enrol();
    remember(wallet, { hasBank: !!answer.bank });
    expectMoney(wallet);
    setEnrolment(answer);
  };
  useRepeatedly(ask, RESERVE_PAUSE_MS, [enrolment]);
  return enrolment;
}

/** `lacking` is what the member must pay in for the deposit that they have typed, or 0. */
export function PayIn(props: { wallet: Wallet; enrolment: Enrolment; lacking: bigint }): VNode {
  const { wallet, enrolment, lacking } = props;
  const { bank, reference, step } = enrolment;
  const amount = ((lacking + step - 1n) / step) * step;
  const code = paymentCode(enrolment, wallet.mint.unit, amount);
  const lines = { Name: bank?.name, IBAN: bank?.iban, Reference: reference };
  return (
    <section class="card" aria-label="Paying in">
      <h3>
        {bank ? `Transfer ${amount ? figure(amount) : "money"} from your bank` : "Pay in cash"}
      </h3>
      {Object.entries(lines).map(
        ([label, text]) =>
          text && (
            <div key={label} class="field">
              <small>{label}</small>
              <Copy {...{ label, text }} isWhole />
            </div>
          ),
      )}
      {code && <Qr text={code} isWhole isForBank />}
      <small>
        {code && "Your banking app can scan this code. "}
        {bank
          ? "The money shows here once the reserve's keeper has the bank's statement, which can take a day or more. A teller takes cash under the same reference."
          : "Tell a teller this reference, or give the reserve's keeper your account's address."}
      </small>
    </section>
  );
}

/** To ask shows the reserve when this wallet is open, so it asks only after the member has looked up how to pay in, or has ordered a transfer that may come back, or if the mint is closing. */
export function Arrival({
  wallet,
  isClosing,
}: {
  wallet: Wallet;
  isClosing: boolean;
}): VNode | null {
  const [held, setHeld] = useState(0n);
  const ask = async () => {
    if (!isClosing && (bankDetails(wallet).expectsUntilMs ?? 0) < Date.now()) return;
    setHeld(await wallet.paidIn());
  };
  useRepeatedly(ask, ARRIVAL_PAUSE_MS, [wallet, isClosing]);
  if (held === 0n) return null;
  return (
    <a class="notice good" href="#deposit">
      {figure(held)} has come to your account.{" "}
      {isClosing ? "It is under Reserve." : "Deposit it to spend it."}
    </a>
  );
}
