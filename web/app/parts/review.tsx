// A form whose button first shows what it would do, and does it only once the member agrees.

import type { ComponentChildren, VNode } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { FeeGrown } from "../../core/index.ts";
import { useIsRead, useTask, type Task } from "../hooks.ts";
import { Form } from "./layout.tsx";

export interface Proposal {
  /** Without one, it is carried out at once. */
  question?: Question;
  carryOut(signal: AbortSignal): Promise<unknown>;
}

export interface Question {
  title: string;
  facts: { name: string; value: string; isCode?: boolean; isQuoted?: boolean }[];
  caution?: string;
  yes: string;
}

export interface Review {
  task: Task;
  question: Question | undefined;
  /** Asks the proposal's question, or carries it out if there is none. */
  begin(propose: Propose, signal: AbortSignal): Promise<void>;
  agree(signal: AbortSignal): Promise<void>;
  cancel(): void;
}

type Propose = () => Promise<Proposal>;

/** A question that is shown is put again when the `balance` changes, since it may no longer be true. */
export function useReview(balance?: bigint): Review {
  const task = useTask();
  const [asked, setAsked] = useState<{ question: Question; propose: Propose }>();
  const askedAt = useRef(balance);
  const advance = async (propose: Propose, signal: AbortSignal, agreed?: Question) => {
    const { question, carryOut } = await propose();
    // Another tab may have changed the fee or the balance since the member was asked.
    if (question && JSON.stringify(question) !== JSON.stringify(agreed))
      return setAsked({ question, propose });
    await carryOut(signal).catch(async (error: unknown) => {
      const dearer = error instanceof FeeGrown && (await propose()).question;
      if (!dearer) throw error;
      setAsked({ question: dearer, propose });
    });
  };
  useEffect(() => {
    if (!asked || task.isBusy || balance === undefined || balance === askedAt.current) return;
    askedAt.current = balance;
    const { propose } = asked;
    const replace = (question?: Question) =>
      setAsked((it) => (it?.propose === propose ? question && { question, propose } : it));
    propose().then(
      ({ question }) => replace(question),
      () => replace(),
    );
  }, [balance, task.isBusy]);
  return {
    task,
    question: asked?.question,
    begin: (propose, signal) => advance(propose, signal),
    agree: (signal) => advance(asked!.propose, signal, asked!.question),
    cancel() {
      task.forgetError();
      setAsked(undefined);
    },
  };
}

export function ReviewedForm(props: {
  review: Review;
  action: string;
  isMinor?: boolean;
  propose: Propose;
  children?: ComponentChildren;
}): VNode {
  const { review, action, isMinor, propose, children } = props;
  const { task, question } = review;
  const isRead = useIsRead(question && JSON.stringify(question));
  if (!question) {
    return (
      <Form {...{ task, action, isMinor }} onSubmit={(signal) => review.begin(propose, signal)}>
        {children}
      </Form>
    );
  }
  return (
    <section class="card" aria-label="Confirmation" ref={reveal}>
      <Form task={task} action={question.yes} isDisabled={!isRead} onSubmit={review.agree}>
        <h3>{question.title}</h3>
        <Facts facts={question.facts} />
        {question.caution && <p class="notice wait">{question.caution}</p>}
      </Form>
      <button disabled={!isRead || task.isBusy} onClick={review.cancel}>
        Go back
      </button>
    </section>
  );
}

export function Facts({ facts }: Pick<Question, "facts">): VNode {
  return (
    <>
      {facts.map(({ name, value, isCode, isQuoted }) => (
        <p class="pair">
          <span class="quiet">{name}</span>
          <output aria-label={name} class={isCode ? "code" : isQuoted ? "memo" : ""}>
            {value}
          </output>
        </p>
      ))}
    </>
  );
}

function reveal(card: HTMLElement | null): void {
  card?.scrollIntoView({ block: "nearest" });
}
