// Asking for an amount, and taking the payer's answer.

import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { missing, type Wish } from "../../core/index.ts";
import type { Props } from "../app.tsx";
import { useTask } from "../hooks.ts";
import { AmountField } from "../parts/fields.tsx";
import { Copy, Form, Headline, Screen } from "../parts/layout.tsx";
import { Qr } from "../parts/qr.tsx";
import { amountOf, figure } from "../wording.ts";
import { TakeToken } from "./receive.tsx";

/** With `restOf`, it asks for what that operation has left missing. */
export function Ask({ wallet, operations, restOf }: Props & { restOf: number }): VNode {
  const ask = (wish: Wish) => ({ ...wish, text: wallet.request(wish) });
  const [request, setRequest] = useState(() => {
    const first = operations.find(({ number }) => number === restOf);
    if (!first?.asked || missing(first) <= wallet.mint.noteFee) return undefined;
    return ask({ amount: missing(first), id: first.asked.id, memo: first.asked.memo });
  });
  const [typed, setTyped] = useState("");
  const [memo, setMemo] = useState("");
  const task = useTask();
  if (!request) {
    const show = async () =>
      setRequest(ask({ amount: amountOf(typed), memo: memo.replace(/\s+/g, " ").trim() }));
    return (
      <Screen title="Ask for a payment">
        <Form task={task} action="Show the request" onSubmit={show}>
          <AmountField value={typed} onChange={setTyped} hint="What the payer is to pay" />
          <div class="field">
            <label for="memo">What it is for</label>
            <input
              id="memo"
              autoComplete="off"
              placeholder="You can leave this empty"
              value={memo}
              onInput={(event) => setMemo(event.currentTarget.value)}
            />
          </div>
        </Form>
      </Screen>
    );
  }
  const link = `${location.origin}${location.pathname}#${request.text}`;
  return (
    <Screen title="Ask for a payment">
      <section class="outcome">
        <Headline label="Amount" text={figure(request.amount)} />
        {request.memo && <bdi class="memo">{request.memo}</bdi>}
        <Qr text={link} isWhole />
        <p>Let the payer scan this, and then scan the payment that they show you.</p>
      </section>
      <Copy label="Request" text={link} />
      <TakeToken wallet={wallet} request={request.text} />
    </Screen>
  );
}
