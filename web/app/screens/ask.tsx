// Asking for an amount, and taking the payer's answer.

import type { VNode } from "preact";
import { useEffect, useMemo, useState } from "preact/hooks";
import { RequestText, type Terms, type Wallet, type Wish } from "../../core/index.ts";
import { MEMO_BYTES_MAX } from "../../core/limits.ts";
import type { Props } from "../app.tsx";
import { go, useIsRead, useLoaded, useTask } from "../hooks.ts";
import { useLine } from "../lines.ts";
import { AmountField } from "../parts/fields.tsx";
import { Copy, Form, Headline, Screen } from "../parts/layout.tsx";
import { Qr } from "../parts/qr.tsx";
import { askedOf, isRestId, missingOf, openSaleOf, restId } from "../sales.ts";
import { waiting } from "../waiting.ts";
import { amountOf, figure } from "../wording.ts";
import { TakeToken } from "./receive.tsx";

export function Ask({ wallet }: Props): VNode {
  const [typed, setTyped] = useState("");
  const [memo, setMemo] = useState("");
  const task = useTask();
  const show = async () => {
    const [amount, line] = [amountOf(typed), memo.replace(/\s+/g, " ").trim()];
    const { read } = new TextEncoder().encodeInto(line, new Uint8Array(MEMO_BYTES_MAX));
    const { length } = Array.from(line.slice(read));
    if (length > 0)
      throw new Error(`What it is for is too long. Leave out ${length} or more of its characters.`);
    ask(wallet, { amount, memo: line });
  };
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

/** Asks for what the sale of that operation still lacks. */
export function AskForRest({ number, ...props }: Props & { number: number }): null {
  const { wallet } = props;
  const line = useLine(props, number);
  useEffect(() => {
    if (!line) return;
    const { operation, history } = line;
    const [asked, amount] = [askedOf(operation, history), missingOf(operation, history)];
    if (!asked || amount <= wallet.mint.noteFee) return go(`history/${number}`, "replace");
    void askForRest(wallet, asked, amount).catch(() => go(`history/${number}`, "replace"));
  }, [!line]);
  return null;
}

export function Asking({ request, ...props }: Props & { request: string }): VNode | null {
  const { wallet, operations } = props;
  const terms = useMemo(() => termsOf(request), [request]);
  const [dismissing, asking] = [useTask(), useTask()];
  const state = useLoaded(async () => {
    const sale = terms && (await openSaleOf(wallet, terms));
    return { sale, payment: await wallet.paymentOf(request).catch(() => undefined) };
  }, [operations]);
  const isRead = useIsRead(state && request);
  if (!terms) return <Ask {...props} />;
  if (!state) return null;
  const { sale, payment } = state;
  // A request that the store has failed to list is still awaited.
  const awaited = waiting.get(terms.payee.salt);
  const isUntouched = !payment && !isRestId(terms.id) && awaited?.taken.length === 0;
  const isOpen = sale ? sale.request === request && sale.missing === terms.amount : isUntouched;
  const link = `${location.origin}${location.pathname}#${request}`;
  const dismiss = () => wallet.dismissRequest(request).then(() => go("receive", "replace"));
  return (
    <Screen title="Ask for a payment">
      <section class="outcome asking">
        <Headline label="Amount" text={figure(terms.amount)} />
        {terms.memo && <bdi class="memo">{terms.memo}</bdi>}
        {isOpen && <Qr text={link} isWhole />}
        <p>{isOpen ? OPEN : payment ? ANSWERED : sale ? OUTDATED : NOT_KEPT}</p>
      </section>
      {sale && !isOpen && (
        <Form
          task={asking}
          action={`Ask for the missing ${figure(sale.missing)}`}
          onSubmit={() => askForRest(wallet, terms, sale.missing)}
        />
      )}
      {payment && (
        <a class="button primary" href={`#history/${payment.number}`}>
          See that payment
        </a>
      )}
      <TakeToken {...props} request={request} />
      {isOpen && <Copy label="Request" text={link} />}
      {sale && (
        <Form
          task={dismissing}
          action="Remove this request"
          isMinor
          isDisabled={!isRead}
          onSubmit={dismiss}
        />
      )}
    </Screen>
  );
}

const OPEN = "Let the payer scan this, and then scan the payment that they show you.";
const ANSWERED = "You have taken a payment for this request already.";
const OUTDATED = "This sale now lacks another amount.";
const NOT_KEPT =
  "This request is no longer on the wallet's list. If it has been paid, scan the payment. If not, make a new one.";

/** The request is in the address, so that a reload shows it again. */
function ask(wallet: Wallet, wish: Wish): void {
  go(`ask/${wallet.request(wish)}`, "replace");
}

/** A wallet pays one request only once, so a sale keeps its request for as long as that amount is missing. */
async function askForRest(wallet: Wallet, asked: Terms, amount: bigint): Promise<void> {
  const sale = await openSaleOf(wallet, asked);
  if (sale?.missing === amount && sale.terms.amount === amount)
    go(`ask/${sale.request}`, "replace");
  else ask(wallet, { amount, id: restId(asked), memo: asked.memo, restOf: asked });
}

function termsOf(request: string): Terms | undefined {
  try {
    return RequestText.parse(request).terms;
  } catch {
    return undefined;
  }
}
