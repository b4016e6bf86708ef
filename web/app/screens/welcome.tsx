import { useEffect, useState } from "preact/hooks";
import { InviteText, isSilence, RequestText } from "../../core/index.ts";
import type { Join } from "../app.tsx";
import { go, useTask } from "../hooks.ts";
import { CodeField, WordsField } from "../parts/fields.tsx";
import { Form } from "../parts/layout.tsx";
import { isToken } from "./receive.tsx";

export function Welcome(props: { route: string; join: Join }) {
  const link = InviteText.matches(props.route) ? props.route : "";
  const [invite, setInvite] = useState(link);
  useEffect(() => void (link && setInvite(link)), [link]);
  const [words, setWords] = useState<string>();
  const task = useTask();
  const isRestoring = words !== undefined;
  // A backup that is pasted whole has the invite in it.
  const source = invite.trim() === "" && /hminvite1/i.test(words ?? "") ? words! : invite;
  const join = () => props.join(source, words).then(() => go("", "replace"));
  return (
    <main class="welcome">
      <img src="icon.svg" alt="" />
      <h1>Harbormint</h1>
      <p>Private digital cash for your community. It works even when the network does not.</p>
      {RequestText.matches(props.route) && (
        <p class="notice wait">
          This link asks for a payment, but this browser has no wallet. If yours is in another
          browser, paste the link there, under Send.
        </p>
      )}
      {isToken(props.route) && (
        <p class="notice wait">
          This link has a payment for you, but this browser has no wallet. Open the link again once
          it has one, or paste it under Receive in the browser that has yours.
        </p>
      )}
      <Form
        task={task}
        action={isRestoring ? "Restore my wallet" : "Join the mint"}
        onSubmit={join}
      >
        <CodeField
          label="Invite code"
          placeholder="hminvite1…"
          value={invite}
          onChange={setInvite}
          onScan={setInvite}
        />
        {isRestoring && <WordsField value={words} onChange={setWords} />}
        {isRestoring && isSilence(task.error) && (
          <p class="notice wait">
            If the mint has closed, the reserve's keeper has another invite code, with which your
            words reach your money at the reserve.
          </p>
        )}
      </Form>
      <button class="link" onClick={() => setWords(isRestoring ? undefined : "")}>
        {isRestoring ? "Start a new wallet instead" : "I already have 12 words"}
      </button>
    </main>
  );
}
