// A wallet that cannot be written. A power cut might undo what it holds, so none of that is shown.

import { Code, Problem, type Wallet } from "../../core/index.ts";
import { useTask } from "../hooks.ts";
import { Form } from "../parts/layout.tsx";
import { BackupCard } from "./backup.tsx";

/** There is no `wallet` if it cannot be read either. */
export function Unsaved(props: { wallet?: Wallet; error: Error; retry(): Promise<unknown> }) {
  const { wallet, error, retry } = props;
  const isGone = error instanceof Problem && error.code === Code.noWallet;
  if (error instanceof Problem && (error.code === Code.newerVersion || error.code === Code.busy))
    return (
      <main>
        <p class="notice bad">{error.message}</p>
      </main>
    );
  return (
    <main>
      <Form task={useTask()} action="Try again" onSubmit={retry}>
        {isGone ? (
          <p class="notice bad">
            This site's data has been cleared. Below is the backup of the wallet that was here.
            Write it down if you need it, and then reload the page.
          </p>
        ) : (
          <p class="notice bad">
            {error.message} Make room on this device, but do not clear this site's data: the backup
            does not cover what was received offline. Payments that were waiting will then go on, so
            do not make them again.
          </p>
        )}
      </Form>
      {wallet && <BackupCard wallet={wallet} />}
    </main>
  );
}
