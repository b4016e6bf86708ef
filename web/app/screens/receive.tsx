import { useState } from "preact/hooks";
import { Code, Problem, Repeated, type Operation } from "../../core/index.ts";
import type { Props } from "../app.tsx";
import { useTask, type Task } from "../hooks.ts";
import { CodeField } from "../parts/fields.tsx";
import { Copy, Form, Screen } from "../parts/layout.tsx";
import { Qr } from "../parts/qr.tsx";

export function Receive({ wallet }: Props) {
  const [token, setToken] = useState("");
  const [task, recovery] = [useTask(), useTask()];
  const show = (by: Task, { number }: Operation) => by.go(`history/${number}`, "replace");
  const receive = async (text: string) => {
    const operation = await wallet.accept(text);
    // With a network the member sees the outcome, and not a moment of "not final" before it.
    await Promise.race([
      wallet.finish(operation),
      new Promise((resolve) => setTimeout(resolve, OUTCOME_WAIT_MS)),
    ]);
    show(task, operation);
  };
  const canRecover =
    task.error instanceof Problem && task.error.code === Code.lockedToEarlierAddress;
  return (
    <Screen title="Receive">
      <Form task={task} action="Receive" onSubmit={() => receive(token)}>
        <CodeField
          label="The payer's token"
          placeholder="Paste it here, or scan it"
          value={token}
          onChange={setToken}
          onScan={(text) => task.run(() => receive(text))}
        />
      </Form>
      {task.error instanceof Repeated && (
        <a class="button" href={`#history/${task.error.first.number}`}>
          See what happened then
        </a>
      )}
      {canRecover && (
        <Form
          task={recovery}
          action="Recover it"
          isMinor
          onSubmit={() => wallet.recover(token).then((it) => show(recovery, it))}
        >
          <small>If it was paid to a device that you have lost, you can still get the money.</small>
        </Form>
      )}
      <a class="card choice" href="#address">
        <span>
          <b>Show my address</b>
          <small>A payment that is locked to it is final even while you are offline.</small>
        </span>
      </a>
    </Screen>
  );
}

export function Address({ address }: Props) {
  return (
    <Screen title="My address">
      <Qr text={address} />
      <p class="quiet">
        The payer locks a payment to this address while online. You can then receive it anywhere.
        The address is for this device only, and changes when you restore.
      </p>
      <Copy label="Address" text={address} />
    </Screen>
  );
}

const OUTCOME_WAIT_MS = 3000;
