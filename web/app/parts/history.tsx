import type { VNode } from "preact";
import { useLayoutEffect, useState } from "preact/hooks";
import type { Operation, Wallet } from "../../core/index.ts";
import type { Props } from "../app.tsx";
import { byDay, csvOf, matches, memoOf, takingsOf, wholeDays } from "../books.ts";
import { useLoaded, useTask } from "../hooks.ts";
import { nextNumber } from "../lines.ts";
import { isWorthShowing, wordingAmong } from "../outcomes.ts";
import { partsIn } from "../sales.ts";
import { day, figure, time } from "../wording.ts";
import { Form } from "./layout.tsx";
import { ReviewedForm, useReview, type Proposal } from "./review.tsx";

const PAGE_OPERATIONS = 100;

/** The list as the member left it for one of its lines. */
let left:
  { wallet: Wallet; count: number; query: string; older: Operation[]; top: number } | undefined;
// Any other screen than that line's ends the visit.
addEventListener(
  "hashchange",
  () => /^(#history\/\d+)?$/.test(location.hash) || (left = undefined),
);

export function History({ wallet, operations, windDown }: Props): VNode {
  const [before] = useState(left?.wallet === wallet ? left : undefined);
  const [count, setCount] = useState(before?.count ?? 0);
  const [query, setQuery] = useState(before?.query ?? "");
  const isSearching = query.trim() !== "";
  const wanted = isSearching ? Infinity : Math.max(count, PAGE_OPERATIONS);
  const older =
    useLoaded(() => wholeDays(wallet, wanted), [wanted, operations]) ?? before?.older ?? [];
  useLayoutEffect(() => {
    left = undefined;
    scrollTo(0, before?.top ?? 0);
  }, []);
  const exporting = useTask();

  const known = new Map([...older, ...operations].map((it) => [it.number, it]));
  const history = [...known.values()].filter(isWorthShowing).sort((a, b) => b.number - a.number);
  if (history.length === 0 && known.size === nextNumber(operations))
    return <p class="quiet">Nothing yet. {windDown ? "" : "Deposit, or have someone pay you."}</p>;
  const [partsOf, first] = [partsIn(history), nextNumber(operations) - wanted];
  const isListed = (it: Operation) =>
    it.number >= first || operations.some(({ number }) => number === it.number);
  const found = history.filter((it) =>
    isSearching ? matches(it, query, partsOf(it)) : isListed(it),
  );
  const shown = isSearching ? found.slice(0, Math.max(count, PAGE_OPERATIONS)) : found;
  const hasMore = shown.length < found.length || first > 0;
  const [days, takings] = [byDay(shown), takingsOf(history.toReversed())];
  // An operation that is not over is listed however old it is, and the rest of its day may not be loaded.
  const oldest = older[0];
  const isWhole = (name: string, { number }: Operation) =>
    !!oldest && (oldest.number === 0 || (number > oldest.number && name !== day(oldest.timeMs)));
  const leave = () => (left = { wallet, count, query, older, top: scrollY });
  return (
    <>
      <input
        type="search"
        aria-label="Search the history"
        placeholder="Search"
        autoComplete="off"
        value={query}
        onInput={(event) => setQuery(event.currentTarget.value)}
      />
      {found.length === 0 && isSearching && <p class="quiet">Nothing in the history has that.</p>}
      <ul class="card history" hidden={shown.length === 0} onClick={leave}>
        {days.map(({ name, operations }, i) => [
          <li key={`${name} ${i}`} class="pair day">
            <small>{name}</small>
            {takings.has(name) && isWhole(name, operations[0]!) && (
              <small>Taken: {figure(takings.get(name)!)}</small>
            )}
          </li>,
          ...operations.map((operation) => (
            <Row key={operation.number} operation={operation} history={partsOf(operation)} />
          )),
        ])}
      </ul>
      {hasMore && (
        <button onClick={() => setCount((isSearching ? shown.length : wanted) + PAGE_OPERATIONS)}>
          Show older
        </button>
      )}
      <CheckAll wallet={wallet} payments={shown.filter(isUncollected)} />
      <Form
        task={exporting}
        action="Save the history as a file"
        isMinor
        onSubmit={() => save(wallet)}
      />
    </>
  );
}

function Row({ operation, history }: { operation: Operation; history: Operation[] }): VNode {
  const { title, badge, tone, change, sum } = wordingAmong(history, operation);
  const gain = tone === "wait" ? "quiet" : "gain";
  const none = operation.status === "failed" || operation.status === "takenBack" ? "void" : "quiet";
  const memo = memoOf(operation);
  return (
    <li>
      <a href={`#history/${operation.number}`}>
        <span>
          <b>{title}</b>
          {memo && <small class="memo">{memo}</small>}
          <small>
            {time(operation.timeMs)} {badge && <span class={`badge ${tone}`}>{badge}</span>}
          </small>
        </span>
        <b class={change > 0n ? gain : change < 0n ? "" : none}>{sum}</b>
      </a>
    </li>
  );
}

function isUncollected({ status, isUndelivered }: Operation): boolean {
  return status === "unclaimed" && !isUndelivered;
}

/** Asking ties the payments together, so the member decides. */
function CheckAll({ wallet, payments }: { wallet: Wallet; payments: Operation[] }): VNode | null {
  const review = useReview();
  const check = async (): Promise<Proposal> => ({
    question: {
      title: "Ask the mint about each?",
      facts: [],
      caution: "No money moves. The mint will see that these payments were one person's.",
      yes: "Ask",
    },
    async carryOut(signal) {
      for (const payment of payments) if (!signal.aborted) await wallet.checkClaimed(payment);
      review.cancel();
    },
  });
  if (payments.length === 0) return null;
  return <ReviewedForm review={review} action="See which are collected" isMinor propose={check} />;
}

async function save(wallet: Wallet): Promise<void> {
  const history = (await wallet.history({ count: Infinity })).filter(isWorthShowing);
  const file = new Blob([csvOf(history, wallet.mint.unit)], { type: "text/csv" });
  const href = URL.createObjectURL(file);
  Object.assign(document.createElement("a"), { href, download: "history.csv" }).click();
}
