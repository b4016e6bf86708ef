// Entering a backup in a browser that has a wallet already, after a hasty "Join" or a slip in the words.

import type { VNode } from "preact";
import { useState } from "preact/hooks";
import type { Props } from "../app.tsx";
import { useTask } from "../hooks.ts";
import { useWorthAtReserve } from "../parts/accounts.tsx";
import { WordsField } from "../parts/fields.tsx";
import { Form, Screen } from "../parts/layout.tsx";
import { figure } from "../wording.ts";

export function OtherWords({ wallet, join, isEmpty, windDown }: Props): VNode {
  const [words, setWords] = useState("");
  const [task, sum] = [useTask(), useWorthAtReserve(wallet, true)];
  const restore = async () => {
    await join((await wallet.backup()).invite, words);
    task.go("", "replace");
  };
  return (
    <Screen title="Use other 12 words">
      {isEmpty && sum && !task.isBusy ? (
        <p class="notice wait">
          The 12 words here have {figure(sum)} at the reserve, and a browser holds only one wallet.
          Restore your other words in another browser, or first move that money under{" "}
          <a href="#deposit">{windDown ? "Reserve" : "Deposit"}</a>.
        </p>
      ) : isEmpty || task.isBusy ? (
        <Form task={task} action="Restore my wallet" onSubmit={restore}>
          <p>
            {sum === 0n
              ? "The wallet here is empty, so the one in your backup can take its place."
              : "The wallet in your backup can take this one's place, once the reserve has said that this one has no money there."}{" "}
            This browser then forgets its present words. If someone may still pay them, write them
            down first.
          </p>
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
