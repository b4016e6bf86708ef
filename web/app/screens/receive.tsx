import { useEffect, useState } from "preact/hooks";
import { Code, findAll, Problem, Repeated } from "../../core/index.ts";
import type { Props } from "../app.tsx";
import { useFollowing } from "../lines.ts";
import { CodeField } from "../parts/fields.tsx";
import { Copy, Screen } from "../parts/layout.tsx";
import { OpenRequests } from "../parts/open-requests.tsx";
import { Qr } from "../parts/qr.tsx";
import { ReviewedForm, useReview, type Proposal } from "../parts/review.tsx";
import { figure, gains } from "../wording.ts";

/** Whether a link's `route` is a token, as that of a shop's refund is. */
export function isToken(route: string): boolean {
  return /^hm(token|locked)1/i.test(route);
}

export function Receive(props: Props & { token?: string }) {
  return (
    <Screen title="Receive">
      <a class="card choice" href="#ask">
        <span>
          <b>Ask for an amount</b>
          <small>You then see whether all of it was paid, even while you are offline.</small>
        </span>
      </a>
      <TakeToken {...props} />
      <a class="card choice" href="#address">
        <span>
          <b>Show my address</b>
          <small>The payer cannot take back a payment that is locked to it.</small>
        </span>
      </a>
      <OpenRequests {...props} />
    </Screen>
  );
}

/** With a `request`, the token is held against that. */
export function TakeToken(props: Props & { request?: string; token?: string }) {
  const { wallet, operations, request } = props;
  const [token, setToken] = useState(props.token ?? "");
  const [isUpdated, setIsUpdated] = useState(false);
  const [review, recovery] = [useReview(), useReview()];
  const { task } = review;
  useEffect(recovery.cancel, [token]);
  const follow = useFollowing(operations, ["receive", "receiveLocked", "restore"]);
  const question = async (text: string): Promise<Proposal["question"]> => {
    if (wallet.mint.noteFee === 0n) return undefined;
    const quote = await wallet.checkToken(text);
    return { title: `Receive ${figure(quote.amount)}?`, facts: gains(quote), yes: "Receive it" };
  };
  const receive = async (text: string): Promise<Proposal> => {
    setIsUpdated(false);
    const hasToken = findAll(text, "hmtoken", "hmlocked").length > 0;
    if (hasToken || findAll(text, "hmupdate").length === 0) return take(text);
    return {
      async carryOut() {
        await wallet.takeUpdate(text);
        setToken("");
        setIsUpdated(true);
      },
    };
  };
  const take = async (text: string): Promise<Proposal> => ({
    question: await question(text),
    carryOut: () =>
      follow(task, async () => {
        const operation = await wallet.accept(text, request);
        // With a network the member sees the outcome, and not a moment of "not final" before it.
        await Promise.race([
          wallet.finish(operation),
          new Promise((resolve) => setTimeout(resolve, OUTCOME_WAIT_MS)),
        ]);
        return operation;
      }),
  });
  const recover = async (): Promise<Proposal> => ({
    question: await question(token),
    carryOut: () => follow(recovery.task, () => wallet.recover(token)),
  });
  const canRecover =
    task.error instanceof Problem && task.error.code === Code.lockedToEarlierAddress;
  return (
    <>
      <ReviewedForm review={review} action="Receive" propose={() => receive(token)}>
        {isUpdated && (
          <p class="notice good" role="status">
            The wallet has the mint update. Now scan or paste the payment.
          </p>
        )}
        <CodeField
          label="The payer's token"
          placeholder="Paste it here, or scan it"
          value={token}
          onChange={setToken}
          onScan={(text) => task.run((signal) => review.begin(() => receive(text), signal))}
        />
      </ReviewedForm>
      {task.error instanceof Repeated && (
        <a class="button" href={`#history/${task.error.first.number}`}>
          See what happened then
        </a>
      )}
      {canRecover && (
        <ReviewedForm review={recovery} action="Recover it" isMinor propose={recover}>
          <small>
            The money is yours, and you must be online to get it. It is a new payment, unless you
            have taken it on another device.
          </small>
        </ReviewedForm>
      )}
    </>
  );
}

export function Address({ address }: Props) {
  return (
    <Screen title="My address">
      <Qr text={address} />
      <p class="quiet">
        The payer locks a payment to this address while online. Only you can then spend it. The
        address is for this device only, and changes when you restore.
      </p>
      <Copy label="Address" text={address} />
    </Screen>
  );
}

const OUTCOME_WAIT_MS = 3000;
