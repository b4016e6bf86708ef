// One operation: its token while that is unclaimed, and otherwise its outcome and receipts.

import { bytesToHex } from "@noble/hashes/utils.js";
import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import {
  wayOut,
  AccountText,
  canTakeBack,
  Receipt,
  saleIn,
  signersOf,
  type Federation,
  type Operation,
  type Quote,
  type Wallet,
} from "../../core/index.ts";
import type { Props } from "../app.tsx";
import { useIsRead, useLoaded, useTask } from "../hooks.ts";
import { Copy, Form, Headline, Icon, Screen } from "../parts/layout.tsx";
import { Qr } from "../parts/qr.tsx";
import { Facts, ReviewedForm, useReview, type Proposal } from "../parts/review.tsx";
import { useLine, type Found } from "../lines.ts";
import { payeeAccountOf, unspentWording, wordingAmong } from "../outcomes.ts";
import { missingOf } from "../sales.ts";
import { figure, gains, particulars, when } from "../wording.ts";

export function Line({ number, ...props }: Props & { number: number }): VNode | null {
  const line = useLine(props, number);
  return line ? <Details {...props} {...line} /> : null;
}

function Details({ wallet, operations, operation, history }: Props & Found) {
  const { title, badge, tone, explanation, warning, change, sum } = wordingAmong(
    history,
    operation,
  );
  const missing = missingOf(operation, history);
  const { status, amount, fee, timeMs, receipts, token, proof, isUndelivered } = operation;
  const terms = operation.asked ?? operation.request?.terms;
  const facts = terms ? particulars(terms, operation.asked && "You") : [];
  const [takingBack, checking] = [useReview(), useTask()];
  const [hasAskedBack, setHasAskedBack] = useState(false);
  const takeBack = async (): Promise<Proposal> => ({
    question: {
      title: `Take back ${figure(amount)}?`,
      facts: gains(await wallet.quoteReissue(operation)),
      caution:
        "If the payee has scanned it and has not been online since, they will lose the money. Do this only if you have not paid anyone with it.",
      yes: "Yes, take it back",
    },
    carryOut(signal) {
      setHasAskedBack(true);
      return wallet.takeBack(operation, signal);
    },
  });
  const [isStillThere, setIsStillThere] = useState(false);
  // Asking shows the gateway who paid with these notes, so it is left to the member.
  const check = async () => {
    setIsStillThere(false);
    const { status, seenSpent } = await wallet.checkClaimed(operation);
    setIsStillThere(status === "unclaimed" && !seenSpent);
  };
  return (
    <Screen title={title}>
      {operation.shown && <StillOpen {...{ wallet, operations, operation }} />}
      <section class="outcome">
        {!token && (
          <span class={`round mark ${tone}`}>
            <Icon name={tone} />
          </span>
        )}
        <Headline label="Amount" text={token ? figure(amount) : sum} />
        <span role="status" class={`badge ${tone}`}>
          {badge ?? "Done"}
        </span>
        {fee > 0n && (
          <small>
            {token ? "You also paid a" : "After a"} fee of {figure(fee)}
          </small>
        )}
        {!!operation.changeFee && (
          <small>
            Making change for it cost {fee > 0n && "another "}
            {figure(operation.changeFee)}
          </small>
        )}
        {status === "pending" && change > 0n && wallet.mint.noteFee > 0n && (
          <small>The mint's fee is still to be taken from this.</small>
        )}
        {token && <Qr text={token} />}
        {token && warning && <p class="notice wait">{warning}</p>}
        <p>{explanation}</p>
      </section>
      {!token && warning && <p class="notice wait">{warning}</p>}
      {hasAskedBack && status === "done" && (
        <p class="notice bad">It was too late to take it back. You got nothing back.</p>
      )}
      {facts.length > 0 && (
        <section class="card">
          <Facts facts={facts} />
        </section>
      )}
      {!operation.asked?.deliverTo && missing > wallet.mint.noteFee && (
        <a class="button" href={`#ask/${operation.number}`}>
          Ask for the missing {figure(missing)}
        </a>
      )}
      {status === "done" && !operation.payout?.account && <Payouts receipts={receipts} />}
      {status === "done" && <Counter {...{ wallet, operation }} />}
      {status === "offered" && <Offer wallet={wallet} restore={operation} />}
      {token && <Copy label="Token" text={token} />}
      {token && wallet.mint.hasRotated && <MintUpdate wallet={wallet} />}
      {token && !isUndelivered && (
        <Form task={checking} action="See if it is collected" isMinor onSubmit={check}>
          {isStillThere && <small class="centred">{unspentWording(operation)}</small>}
        </Form>
      )}
      {canTakeBack(operation) && (
        <ReviewedForm review={takingBack} action="Take it back" isMinor propose={takeBack} />
      )}
      {proof && (
        <details class="card">
          <summary>Proof of payment</summary>
          <p class="quiet">With this, anyone can check that the request was paid.</p>
          <Copy label="Proof" text={proof} />
        </details>
      )}
      {[...receipts, ...(operation.voidReceipts ?? [])].map((receipt) => (
        <ReceiptCard mint={wallet.mint} receipt={receipt} />
      ))}
      <small class="centred">{when(timeMs)}</small>
      {!token && (
        <a class="button primary" href="#">
          Back to the wallet
        </a>
      )}
    </Screen>
  );
}

/** The token was made for another request than the one on the screen, whose goods must not go out on it. */
function StillOpen(
  props: Pick<Props, "wallet" | "operations"> & { operation: Operation },
): VNode | null {
  const { wallet, operations, operation } = props;
  const [{ payee, amount, memo }, own] = [operation.shown!, operation.asked?.payee.salt ?? ""];
  const requests = useLoaded(() => wallet.openRequests(), [operations]);
  const open = requests?.find(({ terms }) => saleIn(terms.payee.salt) === saleIn(payee.salt));
  if ((requests && !open) || saleIn(own) === saleIn(payee.salt)) return null;
  return (
    <>
      <p class="notice bad" role="alert">
        This payment is for another request than the one that you showed. That one, for{" "}
        {figure(amount)}
        {memo && (
          <>
            {" "}
            (<bdi>{memo}</bdi>)
          </>
        )}
        , is not paid yet.
      </p>
      {open && (
        <a class="button" href={`#ask/${open.request}`}>
          Show that request again
        </a>
      )}
    </>
  );
}

/** A restore has found money, and asks before it pays the fee for moving it. */
export function Offer({ wallet, restore }: { wallet: Wallet; restore: Operation }): VNode | null {
  const [quote, setQuote] = useState<Quote>();
  const task = useTask();
  useEffect(() => void wallet.quoteReissue(restore).then(setQuote, () => {}), [restore]);
  const isRead = useIsRead(quote && JSON.stringify(gains(quote)));
  if (!quote) return null;
  return (
    <section class="card urgent">
      <Form
        task={task}
        action="Move it here"
        isDisabled={!isRead}
        onSubmit={() => wallet.approve(restore)}
      >
        <h3>Your 12 words have {figure(quote.amount)}</h3>
        {restore.isRevised && (
          <p class="notice wait">
            Nothing has moved yet. The sum or the fee has changed since you were asked, as it does
            when another device with these words pays or is paid.
          </p>
        )}
        <Facts facts={gains(quote)} />
        <small>
          {restore.foundMs && `That is as of ${when(restore.foundMs)}. `}
          Until you move it, another device with these words can spend it. If that leaves less, you
          are asked again.
        </small>
      </Form>
    </section>
  );
}

/** What the member shows to get the cash that they have redeemed. */
function Counter({ wallet, operation }: { wallet: Wallet; operation: Operation }): VNode | null {
  const account = payeeAccountOf(operation);
  const isCash = !!account && wayOut(account) === "cash";
  const enrolment = useLoaded(async () => (isCash ? wallet.enrol() : undefined), [isCash]);
  if (!isCash) return null;
  return (
    <section class="card">
      <small>Tell a teller your reference, or give the reserve's keeper the address.</small>
      {enrolment && <Copy label="Reference" text={enrolment.reference} />}
      <Copy label="Paid into" text={AccountText.format(account)} />
    </section>
  );
}

/** Where the member's own money went. Each request pays an account of its own. */
function Payouts({ receipts }: Pick<Operation, "receipts">): VNode | null {
  const payouts = receipts.flatMap(({ fact }) => fact.payout ?? []);
  if (payouts.length === 0) return null;
  return (
    <section class="card">
      {payouts.map(({ account, amount }) => (
        <div class="field">
          <small>The {figure(amount)} went to this account of yours.</small>
          <Copy label="Paid into" text={AccountText.format(account)} />
        </div>
      ))}
    </section>
  );
}

/** It is long, so it is made only when it is asked for. */
function MintUpdate({ wallet }: { wallet: Wallet }) {
  const [parts, setParts] = useState<string[]>([]);
  const [back, setBack] = useState(0);
  const text = parts.at(-1 - back);
  return (
    <details
      class="card"
      onToggle={(event) => setParts(event.currentTarget.open ? wallet.mintUpdates() : [])}
    >
      <summary>Mint update</summary>
      <p class="quiet">
        The mint has new keys. A payee who has been offline since then needs this before the
        payment. It holds no money, and is quicker to paste than to scan.
      </p>
      {parts.length > 1 && (
        <>
          <p class="quiet">
            This is part {parts.length - back} of {parts.length}. A payee who cannot take it needs
            the parts before it first.
          </p>
          <button type="button" onClick={() => setBack((back + parts.length - 1) % parts.length)}>
            {back === 0 ? "Show the first part" : "Show the next part"}
          </button>
        </>
      )}
      {text && <Qr text={text} />}
      {text && <Copy label="Mint update" text={text} />}
    </details>
  );
}

function ReceiptCard({ mint, receipt }: { mint: Federation; receipt: Receipt }) {
  const { fact, attestations } = receipt;
  return (
    <details class="card">
      <summary>Receipt</summary>
      <dl>
        <dt>
          Signed by {attestations.length} of the {mint.n} who run the mint
        </dt>
        <dd>{signersOf(mint, receipt).join(", ")}</dd>
        <dt>Position in the ledger</dt>
        <dd>{fact.position.toLocaleString()}</dd>
        <dt>Request</dt>
        <dd class="code">{fact.id}</dd>
        {fact.payout && <dt>To the account</dt>}
        {fact.payout && <dd class="code">{AccountText.format(fact.payout.account)}</dd>}
        <dt>The whole receipt, which anyone can check</dt>
      </dl>
      <Copy label="Receipt" text={bytesToHex(Receipt.write(receipt))} />
    </details>
  );
}
