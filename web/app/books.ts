// The history as a stall's books: by day, by search, and as a file.

import { formatAmount, type Operation, type Unit } from "../core/index.ts";
import { wordingOf } from "./outcomes.ts";
import { isFinal } from "./sales.ts";
import { day, figure } from "./wording.ts";

export interface Day {
  name: string;
  operations: Operation[];
  /** What others have paid that day and cannot take back, before fees. */
  takings: bigint;
}

export function byDay(history: Operation[]): Day[] {
  const days: Day[] = [];
  for (const operation of history) {
    const name = day(operation.timeMs);
    if (days.at(-1)?.name !== name) days.push({ name, operations: [], takings: 0n });
    days.at(-1)!.operations.push(operation);
    // A token that the wallet has made itself is no sale.
    const isSale = operation.tokenId && operation.returns === undefined && isFinal(operation);
    if (isSale) days.at(-1)!.takings += operation.amount - operation.lost;
  }
  return days;
}

export function memoOf({ asked, request }: Operation): string {
  return (asked ?? request?.terms)?.memo ?? "";
}

/** Whether each word of the query is in its title, memo, order, amount or date. */
export function matches(operation: Operation, query: string): boolean {
  const { asked, request, amount, timeMs } = operation;
  const { title, badge } = wordingOf(operation);
  const order = (asked ?? request?.terms)?.id;
  const text = folded(
    [title, badge, memoOf(operation), order, figure(amount), day(timeMs)].join(" "),
  );
  return folded(query)
    .split(/\s+/)
    .every((word) => text.includes(word));
}

/** As RFC 4180 has it, oldest first. The changes add up to the balance once nothing is pending. */
export function csvOf(history: Operation[], unit: Unit | undefined): string {
  const plain = (amount: bigint) => formatAmount(amount, unit, "en").replace(/[^-\d.]/g, "");
  const rows = history.map((operation) => {
    const { number, timeMs, status, amount, fee, asked, request } = operation;
    const { title, change } = wordingOf(operation);
    const words = [memoOf(operation), (asked ?? request?.terms)?.id ?? ""].map(asText);
    const sums = [amount, fee, change].map(plain);
    return [number, new Date(timeMs).toISOString(), asText(title), status, ...sums, ...words];
  });
  const header = ["number", "time", "what", "status", "amount", "fee", "change", "memo", "order"];
  return `\ufeff${[header, ...rows].map((row) => `${row.join()}\r\n`).join("")}`;
}

/** A spreadsheet would run a payee's words if they began like a formula. */
function asText(text: string): string {
  return `"${text.replace(/^\s*[=+\-@]/, "'$&").replaceAll('"', '""')}"`;
}

/** Without case or accents, and with one mark before decimals. */
function folded(text: string): string {
  return text.normalize("NFKD").replace(/\p{M}/gu, "").replaceAll(",", ".").toLowerCase();
}
