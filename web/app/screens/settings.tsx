import { useState } from "preact/hooks";
import type { Props } from "../app.tsx";
import { go, useTask } from "../hooks.ts";
import { CodeField } from "../parts/fields.tsx";
import { Form, Screen } from "../parts/layout.tsx";
import { figure } from "../wording.ts";

export function Settings({ wallet, join }: Props & { join(invite: string): Promise<void> }) {
  const [words, setWords] = useState<string>();
  const [invite, setInvite] = useState("");
  const [payees, setPayees] = useState("");
  const [restoring, joining] = [useTask(), useTask()];
  const { charter, fingerprint, n, t, noteFee } = wallet.mint;
  const restore = () => wallet.restore(payees.split(/\s+/).filter(Boolean)).then(() => go(""));
  return (
    <Screen title="Backup and settings">
      <section class="card">
        <b>Your 12 words</b>
        <small>
          They bring your money back if you lose this device or clear the browser. Write them on
          paper. Whoever reads them can take your money.
        </small>
        {words ? (
          <ol class="words" aria-label="Words">
            {words.split(" ").map((word) => (
              <li>{word}</li>
            ))}
          </ol>
        ) : (
          <button onClick={() => wallet.words().then(setWords)}>Show the words</button>
        )}
      </section>
      <details class="card">
        <summary>Restore this wallet</summary>
        <Form task={restoring} action="Restore" isMinor onSubmit={restore}>
          <small>
            Do this if you have used your words on another device. It moves the money here and
            changes your address. The guardians will see that all your past payments were one
            person's.
          </small>
          <CodeField
            label="Payees whose locked tokens you lost, if any"
            placeholder="hmpayee1…"
            value={payees}
            onChange={setPayees}
          />
        </Form>
      </details>
      <details class="card">
        <summary>About {charter.name}</summary>
        <dl>
          <dt>
            Guardians, of whom {t} of {n} must sign
          </dt>
          <dd>{charter.guardians.map(({ name }) => name).join(", ")}</dd>
          <dt>Fee for each new note</dt>
          <dd>{noteFee === 0n ? "None" : figure(noteFee)}</dd>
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
          onSubmit={() => join(invite).then(() => go(""))}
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
