// Paying a request: it is shown, and one tap pays it.

import type { VNode } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { AlreadyPaid, Code, Problem, RequestText } from "../../core/index.ts";
import type { Props } from "../app.tsx";
import { go, useIsOnline, useLoaded, useTask } from "../hooks.ts";
import { CodeField } from "../parts/fields.tsx";
import { Form, Screen } from "../parts/layout.tsx";
import { Facts, ReviewedForm, useReview, type Proposal } from "../parts/review.tsx";
import { costs, figure, particulars } from "../wording.ts";

export function FindRequest(): VNode {
  const [text, setText] = useState("");
  const task = useTask();
  const open = async (found: string) =>
    printedCodeIn(found) ?? go(RequestText.format(RequestText.parse(found)), "replace");
  const printed = printedCodeIn(text);
  return (
    <Screen title="Pay a request">
      <Form task={task} action="Look at it" onSubmit={() => open(text)}>
        <CodeField
          label="The payee's request"
          placeholder="Paste it here, or scan it"
          value={text}
          onChange={setText}
          onScan={(found) => task.run(() => open(found))}
        />
      </Form>
      {printed && (
        <a class="button primary" href={printed.href} rel="noreferrer">
          Go on at {printed.host}
        </a>
      )}
    </Screen>
  );
}

/** A shop's printed code is a link to its page, which makes a request for each customer. */
function printedCodeIn(text: string): URL | undefined {
  const link = /https?:\/\/[^\s@]+\/code#code_[0-9a-f]{24}/.exec(text)?.[0];
  return link && URL.canParse(link) ? new URL(link) : undefined;
}

export function Pay({ request, ...props }: Props & { request: string }): VNode {
  const { wallet } = props;
  const [review, isOnline] = [useReview(props.balance.spendable), useIsOnline()];
  const { task } = review;
  const mayLock = useRef(true);
  const propose = async (): Promise<Proposal> => {
    const { terms, isLocked, ...quote } = await wallet.quoteRequest(request, mayLock.current);
    const [online, offline] = terms.deliverTo ? [FOR_SHOP, LATER] : [UNLOCKED, OFFLINE];
    const shop = terms.deliverTo ? [{ name: "To", value: new URL(terms.deliverTo).host }] : [];
    return {
      question: {
        title: `Pay ${figure(terms.amount)}?`,
        facts: [...shop, ...particulars(terms), ...costs(quote)],
        caution: isLocked ? "You cannot take it back." : isOnline ? online : offline,
        // A long memo pushes the title off the screen.
        yes: `Pay ${figure(terms.amount)}`,
      },
      async carryOut(signal) {
        try {
          task.go(
            `history/${(await wallet.pay(request, signal, isLocked, quote.fee)).number}`,
            "replace",
          );
        } catch (error) {
          if (!(isLocked && error instanceof Problem && error.code === Code.noAnswer)) throw error;
          mayLock.current = false;
          await review.begin(propose, signal);
        }
      },
    };
  };
  useEffect(() => {
    mayLock.current = true;
    task.run((signal) => review.begin(propose, signal));
  }, [isOnline]);
  return (
    <Screen title="Pay a request">
      {task.error && !review.question && <Asked request={request} wallet={wallet} />}
      {task.error instanceof AlreadyPaid ? (
        <>
          <p class="notice wait">{task.error.message}</p>
          <a class="button primary" href={`#history/${task.error.first.number}`}>
            See that payment
          </a>
        </>
      ) : (
        <ReviewedForm
          review={{ ...review, cancel: () => go("", "replace") }}
          action="Look at it"
          propose={propose}
        />
      )}
    </Screen>
  );
}

/** What a request that cannot be paid asks for. One that is damaged, or counts in another mint's unit, shows nothing. */
function Asked({ request, wallet }: Pick<Props, "wallet"> & { request: string }): VNode | null {
  const terms = useLoaded(async () => RequestText.parse(request).terms, [request]);
  if (terms?.payee.federation !== wallet.mint.id) return null;
  return (
    <section class="card">
      <Facts facts={[{ name: "Asked for", value: figure(terms.amount) }, ...particulars(terms)]} />
    </section>
  );
}

const FOR_SHOP = "Once the shop has it, you cannot take it back.";
const UNLOCKED =
  "Nothing is paid yet. The mint cannot lock this payment now, so whoever scans it first can take the money. Show it only to the payee.";
const LATER =
  "You are offline. The wallet sends it once it can, or the cashier can enter its token.";
const OFFLINE = "You are offline, so the payee must scan your payment.";
