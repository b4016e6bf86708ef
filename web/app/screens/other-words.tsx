// Entering a backup in a browser that has a wallet already, after a hasty "Join" or a slip in the words.

import type { VNode } from "preact";
import { useState } from "preact/hooks";
import type { Props } from "../app.tsx";
import { useTask } from "../hooks.ts";
import { WordsField } from "../parts/fields.tsx";
import { Form, Screen } from "../parts/layout.tsx";

export function OtherWords({ wallet, join, isEmpty }: Props): VNode {
  const [words, setWords] = useState("");
  const task = useTask();
  const restore = async () => {
    await join((await wallet.backup()).invite, words);
    task.go("", "replace");
  };
  return (
    <Screen title="Use other 12 words">
      {isEmpty || task.isBusy ? (
        <Form task={task} action="Restore my wallet" onSubmit={restore}>
          <p>The wallet here is empty, so the one in your backup can take its place.</p>
          <WordsField value={words} onChange={setWords} />
        </Form>
      ) : (
        <p class="notice wait">
          The wallet here has money, or payments that are not finished, and a browser holds only one
          wallet. Restore your other words in another browser, and send this money there.
        </p>
      )}
    </Screen>
  );
}
