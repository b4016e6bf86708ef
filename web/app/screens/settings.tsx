import { useState } from "preact/hooks";
import type { Backup } from "../../core/index.ts";
import type { Props } from "../app.tsx";
import { useTask } from "../hooks.ts";
import { CodeField } from "../parts/fields.tsx";
import { Copy, Form, Screen } from "../parts/layout.tsx";
import { figure } from "../wording.ts";

export function Settings({
  wallet,
  balance,
  join,
}: Props & { join(invite: string): Promise<void> }) {
  const [invite, setInvite] = useState("");
  const [payees, setPayees] = useState("");
  const [restoring, joining] = [useTask(), useTask()];
  const { charter, fingerprint, n, t, noteFee } = wallet.mint;
  const restore = () =>
    wallet.restore(payees.split(/\s+/).filter(Boolean)).then(() => restoring.go(""));
  return (
    <Screen title="Backup and settings">
      <BackupCard wallet={wallet} uncovered={balance.locked + balance.unconfirmed} />
      <details class="card">
        <summary>Restore this wallet</summary>
        <Form task={restoring} action="Restore" isMinor onSubmit={restore}>
          <small>
            Do this if you have used this wallet's 12 words on another device, or have put back a
            copy of the browser's data. It moves the money here, reissues all of it
            {noteFee > 0n && " for the usual fee"}, and changes your address. The guardians will see
            that all your past payments were one person's.
          </small>
          <small>
            It does not look under any other words. To use other words, open this site in another
            browser. Or, if this wallet is empty or backed up, clear the site's data.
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

export function BackupCard({ wallet, uncovered }: Pick<Props, "wallet"> & { uncovered: bigint }) {
  const [backup, setBackup] = useState<Backup>();
  return (
    <section class="card">
      <b>Your backup</b>
      <small>
        If you lose this device or clear the browser, you need both your 12 words and the mint's
        invite code. Write the words on paper. Whoever reads them can take your money.
      </small>
      {uncovered > 0n && (
        <p class="notice wait">
          Until the mint has reissued it, the backup may not cover the {figure(uncovered)} that you
          cannot spend yet.
        </p>
      )}
      {backup ? (
        <>
          <ol class="words" aria-label="Words">
            {backup.words.split(" ").map((word) => (
              <li>{word}</li>
            ))}
          </ol>
          <b>The invite code</b>
          <small>It is no secret, so keep a copy anywhere but on this device.</small>
          <Copy label="Invite" text={backup.invite} />
          {backup.payees.length > 0 && (
            <small>
              To get back a locked token that has not been claimed, you also need its payee's
              address:
            </small>
          )}
          {backup.payees.map((payee) => (
            <Copy label="Payee" text={payee} />
          ))}
        </>
      ) : (
        <button onClick={() => wallet.backup().then(setBackup)}>Show the backup</button>
      )}
    </section>
  );
}
