import { useState } from "preact/hooks";
import { go, useTask } from "../hooks.ts";
import { CodeField, WordsField } from "../parts/fields.tsx";
import { Form } from "../parts/layout.tsx";

export function Welcome(props: {
  invite: string;
  join(invite: string, words?: string): Promise<void>;
}) {
  const [invite, setInvite] = useState(props.invite);
  const [words, setWords] = useState<string>();
  const task = useTask();
  const isRestoring = words !== undefined;
  const join = () => props.join(invite, words).then(() => go("", "replace"));
  return (
    <main class="welcome">
      <img src="icon.svg" alt="" />
      <h1>Harbormint</h1>
      <p>Private digital cash for your community. It works even when the network does not.</p>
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
        {isRestoring && (
          <>
            <WordsField value={words} onChange={setWords} />
            <small>
              This moves your money here, and takes back payments that nobody has claimed. The
              guardians will see that all your past payments were one person's.
            </small>
          </>
        )}
      </Form>
      <button class="link" onClick={() => setWords(isRestoring ? undefined : "")}>
        {isRestoring ? "Start a new wallet instead" : "I already have 12 words"}
      </button>
    </main>
  );
}
