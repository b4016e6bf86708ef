// Money in from the reserve, and out to it.

import { useState } from "preact/hooks";
import type { Props } from "../app.tsx";
import { useIsOnline, useRepeatedly, useTask } from "../hooks.ts";
import { AmountField, CodeField } from "../parts/fields.tsx";
import { Copy, Form, Screen } from "../parts/layout.tsx";
import { figure, parseAmount } from "../wording.ts";

const PLAY_MONEY = 10_000n;
const BALANCE_PAUSE_MS = 2000;

export function Deposit({ wallet, operations }: Props) {
  const [amount, setAmount] = useState("");
  const [task, faucet] = [useTask(), useTask()];
  const deposit = async (signal: AbortSignal) => {
    const { number } = await wallet.deposit(parseAmount(amount), signal);
    task.go(`history/${number}`, "replace");
  };
  const { noteFee } = wallet.mint;
  return (
    <Screen title="Deposit">
      <Account {...{ wallet, operations }} />
      <Form
        task={faucet}
        action={`Get ${figure(PLAY_MONEY)} of play money`}
        isMinor
        onSubmit={() => wallet.faucet(PLAY_MONEY)}
      />
      <Form task={task} action="Deposit" onSubmit={deposit}>
        <AmountField
          value={amount}
          onChange={setAmount}
          hint="From your account at the reserve, into this wallet"
        />
        {noteFee > 0n && (
          <small>The mint keeps {figure(noteFee)} for the deposit, and for each new note.</small>
        )}
      </Form>
    </Screen>
  );
}

export function Redeem({ wallet, balance, operations }: Props) {
  const [amount, setAmount] = useState("");
  const [account, setAccount] = useState("");
  const task = useTask();
  const redeem = async (signal: AbortSignal) => {
    const to = account.trim() || wallet.account;
    const { number } = await wallet.redeem(parseAmount(amount), to, signal);
    task.go(`history/${number}`, "replace");
  };
  const { noteFee } = wallet.mint;
  return (
    <Screen title="Redeem">
      <Form task={task} action="Redeem" onSubmit={redeem}>
        <AmountField
          value={amount}
          onChange={setAmount}
          hint={`Out of this wallet's ${figure(balance.spendable)}, to the reserve`}
        />
        <details>
          <summary>Pay it to another account</summary>
          <CodeField
            label="Account at the reserve"
            placeholder="hmaddr1…"
            value={account}
            onChange={setAccount}
            onScan={setAccount}
          />
        </details>
        {noteFee > 0n && <small>Each note of your change costs {figure(noteFee)}.</small>}
      </Form>
      <Account {...{ wallet, operations }} />
    </Screen>
  );
}

function Account({ wallet, operations }: Pick<Props, "wallet" | "operations">) {
  const [held, setHeld] = useState("…");
  const isOnline = useIsOnline();
  const ask = async () => setHeld(await wallet.reserveBalance().then(figure, () => "Not known"));
  useRepeatedly(ask, BALANCE_PAUSE_MS, [operations.at(-1)?.status]);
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
