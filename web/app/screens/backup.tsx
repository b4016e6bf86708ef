// The words and the invite code, and the request to write them down.

import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import type { Backup, Wallet } from "../../core/index.ts";
import { useTask } from "../hooks.ts";
import { CodeField } from "../parts/fields.tsx";
import { Copy, Form } from "../parts/layout.tsx";
import { figure } from "../wording.ts";

export function BackupCard(props: {
  wallet: Wallet;
  /** The member has not yet shown that the words are written down. */
  isAsking?: boolean;
  /** Otherwise the words stay hidden until the member asks, since others may see the screen. */
  isOpen?: boolean;
  /** The browser has not promised to keep the site's data. */
  mayBeDeleted?: boolean;
  /** What was received and has not reached the balance. */
  uncovered?: bigint;
}): VNode {
  const { wallet, isAsking, isOpen, mayBeDeleted, uncovered = 0n } = props;
  const [backup, setBackup] = useState<Backup>();
  const [isTesting, setIsTesting] = useState(false);
  const show = () => void wallet.backup().then(setBackup);
  useEffect(() => (isOpen ? show() : undefined), [wallet]);
  return (
    <section class={isAsking ? "card urgent" : "card"}>
      <h3>{isAsking ? "Write down your backup" : "Your backup"}</h3>
      <small>
        {mayBeDeleted && "This browser may delete the wallet without asking. "}
        If the wallet or this device is lost, only your backup brings the money back. Write the
        words on paper, and show them to nobody: whoever has them can take your money.
      </small>
      {uncovered > 0n && (
        <p class="notice wait">
          It does not yet cover the {figure(uncovered)} that you cannot spend yet. Go online to
          finish that.
        </p>
      )}
      {!backup && <button onClick={show}>Show the backup</button>}
      {backup && isAsking && isTesting ? (
        <Test wallet={wallet} words={backup.words.split(" ")} back={() => setIsTesting(false)} />
      ) : (
        backup && <Contents backup={backup} forget={() => wallet.forgetFormerWords().then(show)} />
      )}
      {backup && isAsking && !isTesting && (
        <button class="primary" onClick={() => setIsTesting(true)}>
          I have written it down
        </button>
      )}
    </section>
  );
}

function Contents({ backup, forget }: { backup: Backup; forget(): Promise<void> }): VNode {
  const forgetting = useTask();
  return (
    <>
      <ol class="words" aria-label="Words">
        {backup.words.split(" ").map((word) => (
          <li>{word}</li>
        ))}
      </ol>
      <small>You also need the mint's invite code. It is no secret, so send yourself a copy.</small>
      <Copy label="Invite" text={backup.invite} />
      {backup.payees.length > 0 && (
        <small>Keep these addresses too, until your locked payments to them are collected.</small>
      )}
      {backup.payees.map((payee) => (
        <Copy label="Payee" text={payee} />
      ))}
      {backup.formerWords.length > 0 && (
        <details>
          <summary>Wallets that were here before</summary>
          {backup.formerWords.map((words) => (
            <p class="quiet">{words}</p>
          ))}
          <small>
            Anyone who uses this browser can read these. They may have money at the reserve.
          </small>
          <Form task={forgetting} action="Forget them" isMinor onSubmit={forget} />
        </details>
      )}
    </>
  );
}

/** Asks for one word of each half, with the list hidden. */
function Test(props: { wallet: Wallet; words: string[]; back(): void }): VNode {
  const { wallet, words, back } = props;
  const half = words.length / 2;
  const [places] = useState(() => [0, half].map((from) => from + Math.floor(Math.random() * half)));
  const [typed, setTyped] = useState<Record<number, string>>({});
  const confirm = async () => {
    const letters = (place: number) => typed[place]?.toLowerCase().replace(/[^a-z]/g, "");
    const wrong = places.find((place) => letters(place) !== words[place]);
    if (wrong !== undefined)
      throw new Error(`That is not word ${wrong + 1}. Look at the backup again.`);
    await wallet.confirmBackup();
  };
  return (
    <>
      <Form task={useTask()} action="Confirm the backup" onSubmit={confirm}>
        {places.map((place) => (
          <CodeField
            label={`Word ${place + 1}`}
            placeholder="From your paper"
            value={typed[place] ?? ""}
            onChange={(word) => setTyped((others) => ({ ...others, [place]: word }))}
          />
        ))}
      </Form>
      <button onClick={back}>Show the backup again</button>
    </>
  );
}
