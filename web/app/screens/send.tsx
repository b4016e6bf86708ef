import { useState } from "preact/hooks";
import type { Props } from "../app.tsx";
import { useTask } from "../hooks.ts";
import { AmountField, CodeField } from "../parts/fields.tsx";
import { Form, Screen } from "../parts/layout.tsx";
import { figure, parseAmount } from "../wording.ts";
import { Overtaken } from "./home.tsx";

export function Send({ wallet, balance, operations }: Props) {
  const [amount, setAmount] = useState("");
  const [isLocked, setIsLocked] = useState(false);
  const [address, setAddress] = useState("");
  const task = useTask();
  const send = async (signal: AbortSignal) => {
    const payment = isLocked
      ? wallet.lock(parseAmount(amount), address, signal)
      : wallet.send(parseAmount(amount), signal);
    task.go(`history/${(await payment).number}`, "replace");
  };
  const { noteFee } = wallet.mint;
  return (
    <Screen title="Send">
      <Overtaken operations={operations} />
      <Form
        task={task}
        action={isLocked ? "Lock and show the payment" : "Show the payment"}
        onSubmit={send}
      >
        <AmountField
          value={amount}
          onChange={setAmount}
          hint={`You can spend ${figure(balance.spendable)}`}
        />
        <label class="card choice">
          <input type="checkbox" checked={isLocked} onChange={() => setIsLocked(!isLocked)} />
          <span>
            <b>Lock it to the payee</b>
            <small>
              It is then final even if they are offline. You need a network now, and cannot take it
              back.
            </small>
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
        {noteFee > 0n && (
          <small>Locking or making change costs {figure(noteFee)} for each new note.</small>
        )}
      </Form>
    </Screen>
  );
}
