// A link with an invite code, opened in a browser that has a wallet already.

import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import type { Wallet } from "../../core/index.ts";
import { useTask } from "../hooks.ts";
import { Form, Screen } from "../parts/layout.tsx";

export function Invited(props: {
  wallet: Wallet;
  invite: string;
  join(invite: string): Promise<void>;
  /** What is shown if the wallet uses this invite already. */
  otherwise: VNode;
}) {
  const { wallet, invite, join, otherwise } = props;
  const [isInUse, setIsInUse] = useState<boolean>();
  useEffect(() => void wallet.uses(invite).then(setIsInUse, () => setIsInUse(false)), [wallet]);
  const task = useTask();
  if (isInUse === undefined) return null;
  if (isInUse) return otherwise;
  return (
    <Screen title="Another invite">
      <Form
        task={task}
        action="Use this invite"
        isMinor
        onSubmit={() => join(invite).then(() => task.go("", "replace"))}
      >
        <p class="notice wait">
          This link is not the invite that your wallet at {wallet.mint.charter.name} uses. Use it
          only if that mint has moved. Another mint needs a wallet of its own, in another browser.
        </p>
      </Form>
    </Screen>
  );
}
