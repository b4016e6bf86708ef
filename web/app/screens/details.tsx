// One operation: its token while that is unclaimed, and otherwise its outcome and receipts.

import { bytesToHex } from "@noble/hashes/utils.js";
import { useState } from "preact/hooks";
import {
  AccountText,
  canTakeBack,
  Receipt,
  type Federation,
  type Operation,
} from "../../core/index.ts";
import type { Props } from "../app.tsx";
import { useTask } from "../hooks.ts";
import { Copy, Form, Icon, Screen } from "../parts/layout.tsx";
import { Qr } from "../parts/qr.tsx";
import { figure, signed, unspentWording, when, wordingOf } from "../wording.ts";

export function Details({ wallet, operation }: Props & { operation: Operation }) {
  const { title, badge, tone, explanation, warning, change } = wordingOf(operation);
  const { status, amount, fee, timeMs, receipts } = operation;
  const token = status === "unclaimed" ? operation.token : undefined;
  const [takingBack, checking] = [useTask(), useTask()];
  const [isStillThere, setIsStillThere] = useState(false);
  // Asking shows the gateway who paid with these notes, so it is left to the member.
  const check = async () => {
    setIsStillThere(false);
    const { status, seenSpent } = await wallet.checkClaimed(operation);
    setIsStillThere(status === "unclaimed" && !seenSpent);
  };
  return (
    <Screen title={title}>
      <section class="outcome">
        {!token && (
          <span class={`round mark ${tone}`}>
            <Icon name={tone} />
          </span>
        )}
        <output aria-label="Amount">
          {token || change === 0n ? figure(amount) : signed(change)}
        </output>
        <span role="status" class={`badge ${tone}`}>
          {badge ?? "Done"}
        </span>
        {token && <Qr text={token} />}
        <p>{explanation}</p>
      </section>
      {warning && <p class="notice wait">{warning}</p>}
      {token && <Copy label="Token" text={token} />}
      {token && (
        <Form task={checking} action="See if it is claimed" isMinor onSubmit={check}>
          {isStillThere && <small class="centred">{unspentWording(operation)}</small>}
        </Form>
      )}
      {canTakeBack(operation) && (
        <Form
          task={takingBack}
          action="Take it back"
          isMinor
          onSubmit={(signal) => wallet.takeBack(operation, signal)}
        />
      )}
      {receipts.map((receipt) => (
        <ReceiptCard mint={wallet.mint} receipt={receipt} />
      ))}
      <small class="centred">
        {when(timeMs)}
        {fee > 0n && `. The mint's fee was ${figure(fee)}.`}
      </small>
      {!token && (
        <a class="button primary" href="#">
          Back to the wallet
        </a>
      )}
    </Screen>
  );
}

function ReceiptCard({ mint, receipt }: { mint: Federation; receipt: Receipt }) {
  const { fact, attestations } = receipt;
  return (
    <details class="card">
      <summary>
        Receipt signed by {attestations.length} of {mint.n} guardians
      </summary>
      <dl>
        <dt>Signatures that this wallet verified</dt>
        <dd>
          {attestations
            .map(({ header }) => mint.charter.guardians[header.guardian]?.name)
            .join(", ")}
        </dd>
        <dt>Position in the ledger</dt>
        <dd>{figure(fact.position)}</dd>
        <dt>Request</dt>
        <dd class="code">{fact.id}</dd>
        {fact.payout && <dt>Paid to</dt>}
        {fact.payout && <dd class="code">{AccountText.format(fact.payout.account)}</dd>}
        <dt>The whole receipt, which anyone can check</dt>
      </dl>
      <Copy label="Receipt" text={bytesToHex(Receipt.write(receipt))} />
    </details>
  );
}
