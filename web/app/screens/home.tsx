import { useState } from "preact/hooks";
import { Code, Problem, type Operation } from "../../core/index.ts";
import type { Props } from "../app.tsx";
import { useIsOnline, useTask } from "../hooks.ts";
import { Icon, Offline } from "../parts/layout.tsx";
import { figure, isWorthShowing, signed, when, wordingOf } from "../wording.ts";

const PAGE_ROWS = 30;
const ACTIONS = { send: "Send", receive: "Receive", deposit: "Deposit", redeem: "Redeem" } as const;

export function Home(props: Props & { trouble: unknown }) {
  const { wallet, balance, operations, isRestoring, isSeekingDeposits, trouble } = props;
  const [rows, setRows] = useState(PAGE_ROWS);
  const history = operations.filter(isWorthShowing).reverse();
  // Asking shows the mint who paid with these notes, so it is left to the member.
  const unclaimed = history.filter(({ status }) => status === "unclaimed");
  const [checking, isOnline] = [useTask(), useIsOnline()];
  const check = async () => {
    for (const payment of unclaimed) await wallet.checkClaimed(payment);
  };
  return (
    <main>
      <section class="hero">
        <header>
          <h1>{wallet.mint.charter.name}</h1>
          <Offline />
          <a class="round" href="#settings" aria-label="Backup and settings">
            <Icon name="menu" />
          </a>
        </header>
        <small>You can spend</small>
        <output aria-label="Balance">{figure(balance.spendable)}</output>
        {isRestoring && <p>Looking for your money…</p>}
        {!isRestoring && isSeekingDeposits && <p>Asking the reserve about your deposits…</p>}
        {balance.pending > 0n && <p>{figure(balance.pending)} more is waiting for an answer</p>}
        {balance.locked > 0n && (
          <p>{figure(balance.locked)} more is locked to you, and not in your backup yet</p>
        )}
        {balance.unconfirmed > 0n && <p>{figure(balance.unconfirmed)} more is not final yet</p>}
        <nav>
          {Object.entries(ACTIONS).map(([name, label]) => (
            <a href={`#${name}`}>
              <span class="round">
                <Icon name={name as keyof typeof ACTIONS} />
              </span>
              {label}
            </a>
          ))}
        </nav>
      </section>
      {trouble instanceof Error && !isSilence(trouble) && (
        <p class="notice bad">{trouble.message} What is waiting goes on once it can.</p>
      )}
      <Overtaken operations={operations} />
      {balance.spendable > 0n && <Unchecked wallet={wallet} />}
      <header>
        <h2>History</h2>
        {unclaimed.length > 0 && isOnline && (
          <button class="link" disabled={checking.isBusy} onClick={() => checking.run(check)}>
            {checking.isBusy && <span class="spinner" />}
            See which are claimed
          </button>
        )}
      </header>
      {checking.error && <p class="notice bad">{checking.error.message}</p>}
      {history.length === 0 ? (
        <p class="quiet">
          Nothing yet. <a href="#settings">Make your backup</a>, then deposit or have someone pay
          you.
        </p>
      ) : (
        <ul class="card history">
          {history.slice(0, rows).map((operation) => (
            <Row key={operation.number} operation={operation} />
          ))}
        </ul>
      )}
      {history.length > rows && (
        <button onClick={() => setRows(rows + PAGE_ROWS)}>Show older</button>
      )}
    </main>
  );
}

/** The history shows what waits for an answer. */
function isSilence(error: Error): boolean {
  return error instanceof Problem && error.code === Code.noAnswer;
}

/** Says why the balance has fallen, until the member does something else. */
export function Overtaken({ operations }: Pick<Props, "operations">) {
  const last = operations.findLast(isWorthShowing);
  if (last?.kind !== "overtaken") return null;
  return <p class="notice bad">{wordingOf(last).explanation}</p>;
}

/** A gateway knows the wallet again by this question, so it is left to the member. */
function Unchecked({ wallet }: Pick<Props, "wallet">) {
  const [task, isOnline] = [useTask(), useIsOnline()];
  const [isChecked, setIsChecked] = useState(false);
  const check = () => wallet.checkOvertaken().then(() => setIsChecked(true));
  if (isChecked) return <small class="centred">No restore had taken this when you asked.</small>;
  return (
    <p class="pair">
      <small>
        {task.error?.message ?? "It is less if your 12 words were used on another device."}
      </small>
      {isOnline && (
        <button class="link" disabled={task.isBusy} onClick={() => task.run(check)}>
          {task.isBusy && <span class="spinner" />}
          Check
        </button>
      )}
    </p>
  );
}

function Row({ operation }: { operation: Operation }) {
  const { title, badge, tone, change: principal } = wordingOf(operation);
  const change = principal - operation.fee;
  const gain = tone === "wait" ? "quiet" : "gain";
  return (
    <li>
      <a href={`#history/${operation.number}`}>
        <span>
          <b>{title}</b>
          <small>
            {when(operation.timeMs)} {badge && <span class={`badge ${tone}`}>{badge}</span>}
          </small>
        </span>
        <b class={change > 0n ? gain : change < 0n ? "" : "void"}>
          {change === 0n ? figure(operation.amount) : signed(change)}
        </b>
      </a>
    </li>
  );
}
