// Finding the line of the history that a screen is about.

import { useLayoutEffect } from "preact/hooks";
import type { Operation } from "../core/index.ts";
import type { Props } from "./app.tsx";
import { go, mayBeDone, useLoaded, type Task } from "./hooks.ts";
import { askedOf, saleOf } from "./sales.ts";

export interface Found {
  operation: Operation;
  /** It has all the payments of the operation's sale. */
  history: Operation[];
}

/** The overview has only the latest operations, so older ones are fetched. */
export function useLine({ wallet, operations }: Props, number: number): Found | undefined {
  const end = nextNumber(operations);
  const recent = operations.filter((it, i) => it.number === end - operations.length + i);
  const isWhole = ({ operation, history }: Found) =>
    askedOf(operation, history) ? !saleOf(operation, history).isCut : !operation.lockedTo;
  const operation = recent.find((it) => it.number === number);
  const near = operation && { operation, history: recent };
  const far = useLoaded(async () => {
    if (near && isWhole(near)) return undefined;
    const [operation] = await wallet.history({ before: number + 1, count: 1 });
    if (!operation?.asked && !operation?.lockedTo) return operation && { operation, history: [] };
    return { operation, history: await wallet.history({ count: Infinity }) };
  }, [operations]);
  return near && isWhole(near) ? near : far;
}

const BEGUN = "harbormint-begun";

/** What the member has begun on a form, until they go on from its outcome. */
let begun: { form: string; since: number } | undefined;

// A reload can overtake the step from a form to its outcome, and then drops the history entry's state.
// So the tab's storage has it from the press to that step, and again while the page is reloaded.
try {
  begun = JSON.parse(sessionStorage.getItem(BEGUN) ?? "null") ?? undefined;
  addEventListener("pagehide", () => setBegun(begun));
  addEventListener("hashchange", () => {
    sessionStorage.removeItem(BEGUN);
    if (!location.hash.startsWith("#history/")) begun = undefined;
  });
} catch (error) {
  // The browser allows the site no storage, and the screens will say so.
  console.warn(error);
}

/**
 * For a screen that begins an operation of these kinds, and then shows it. After a reload in between it is
 * shown all the same, since an empty form would have the member do it again.
 */
export function useFollowing(operations: Operation[], kinds: Operation["kind"][]) {
  useLayoutEffect(() => {
    if (begun?.form !== location.hash) return;
    const { since } = begun;
    const line = operations.find(({ kind, number }) => number >= since && kinds.includes(kind));
    if (line) go(`history/${line.number}`, "replace");
  }, []);
  return async (task: Task, begin: () => Promise<Operation>): Promise<void> => {
    setBegun({ form: location.hash, since: nextNumber(operations) });
    const { number } = await begin().catch((error: unknown) => {
      if (!mayBeDone(error)) setBegun(undefined);
      throw error;
    });
    task.go(`history/${number}`, "replace");
  };
}

function setBegun(now: typeof begun): void {
  begun = now;
  if (begun) sessionStorage.setItem(BEGUN, JSON.stringify(begun));
  else sessionStorage.removeItem(BEGUN);
}

export function nextNumber(operations: Operation[]): number {
  return (operations.at(-1)?.number ?? -1) + 1;
}
