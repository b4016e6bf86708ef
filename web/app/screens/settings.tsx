import { useState } from "preact/hooks";
import { findAll } from "../../core/index.ts";
import type { Props } from "../app.tsx";
import { useTask } from "../hooks.ts";
import { CodeField } from "../parts/fields.tsx";
import { Form, Screen } from "../parts/layout.tsx";
import { ReviewedForm, useReview, type Proposal } from "../parts/review.tsx";
import { figure } from "../wording.ts";
import { BackupCard } from "./backup.tsx";

export function Settings({ wallet, balance, join, isBackedUp, mayBeDeleted }: Props) {
  const [invite, setInvite] = useState("");
  const [payees, setPayees] = useState("");
  const [restoring, joining] = [useReview(), useTask()];
  const { charter, fingerprint, n, t, noteFee } = wallet.mint;
  const restore = async (): Promise<Proposal> => {
    const addresses = findAll(payees, "hmpayee");
    if (payees.trim() && addresses.length === 0) throw new Error("That is not a payee's address.");
    // Only the search can tell the fee, so the offer that follows it names that.
    const isFree = noteFee === 0n;
    return {
      question: {
        title: "Move all your money here?",
        facts: [{ name: "Fee", value: isFree ? "None" : "You are asked first" }],
        caution: "Any other device with your 12 words will be left with nothing.",
        yes: isFree ? "Move it here" : "Look for it",
      },
      carryOut: () => wallet.restore(addresses, 0n).then(() => restoring.task.go("")),
    };
  };
  return (
    <Screen title="Backup and settings">
      <BackupCard
        {...{ wallet, mayBeDeleted }}
        isAsking={!isBackedUp}
        uncovered={balance.locked + balance.unconfirmed}
      />
      <details class="card">
        <summary>Restore this wallet</summary>
        <ReviewedForm review={restoring} action="Restore" isMinor propose={restore}>
          <small>
            Do this only if your money is on a device that you have lost, or will no longer use, or
            if you have put back a backup of this browser. It moves all of it here, and changes your
            address. The payments in this history stay good. Another device's are cancelled, unless
            they are collected or locked. The mint will see that your past payments were one
            person's.
          </small>
          <CodeField
            label="Payees' addresses, if a restore asked for them"
            placeholder="hmpayee1…"
            value={payees}
            onChange={setPayees}
          />
        </ReviewedForm>
      </details>
      <a class="card choice" href="#words">
        <b>Use other 12 words</b>
      </a>
      <details class="card">
        <summary>About {charter.name}</summary>
        <dl>
          <dt>
            Run together by these {n}, of whom {t} must agree
          </dt>
          <dd>{wallet.mint.guardians.map(({ name }) => name).join(", ")}</dd>
          <dt>Fees</dt>
          <dd>
            {noteFee === 0n
              ? "None"
              : `${figure(noteFee)} for each coin that the mint makes for you. The wallet shows the total before it is taken.`}
          </dd>
          <dt>Fingerprint</dt>
          <dd class="code">{fingerprint}</dd>
        </dl>
      </details>
      <details class="card">
        <summary>The mint has moved</summary>
        <Form
          task={joining}
          action="Use this invite"
          isMinor
          onSubmit={() => join(invite).then(() => joining.go(""))}
        >
          <CodeField
            label="Its new invite code"
            placeholder="hminvite1…"
            value={invite}
            onChange={setInvite}
            onScan={setInvite}
          />
        </Form>
      </details>
    </Screen>
  );
}
