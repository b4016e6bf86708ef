// The history as a stall's books: by day, by search, and as a file.

import { formatAmount, type Operation, type Unit, type Wallet } from "../core/index.ts";
import { wordingAmong, wordingOf } from "./outcomes.ts";
import { askedOf, isFinal, saleOf } from "./sales.ts";
import { day, figure } from "./wording.ts";

export interface Day {
  name: string;
  operations: Operation[];
}

export function byDay(history: Operation[]): Day[] {
  const days: Day[] = [];
  for (const operation of history) {
    const name = day(operation.timeMs);
    if (days.at(-1)?.name !== name) days.push({ name, operations: [] });
    days.at(-1)!.operations.push(operation);
  }
  return days;
}

/** What others have paid and cannot take back, before fees, by the day's name. */
export function takingsOf(history: Operation[]): Map<string, bigint> {
  const own = new Set(
    history.flatMap(({ kind, problem, payee, amount }) =>
      kind === "lock" && !problem ? [`${payee.salt} ${amount}`] : [],
    ),
  );
  const takings = new Map<string, bigint>();
  for (const operation of history) {
    const { tokenId, returns, asked, amount, lost, timeMs } = operation;
    if (!tokenId || !isFinal(operation)) continue;
    // A token that the wallet has made itself is no sale.
    const isOwn = own.delete(`${asked?.payee.salt} ${amount}`) || operation.isOwnLock;
    if (returns !== undefined || isOwn) continue;
    takings.set(day(timeMs), (takings.get(day(timeMs)) ?? 0n) + amount - lost);
  }
  return takings;
}

/** The latest `count` operations, and all others of their days. Oldest first. */
export async function wholeDays(wallet: Wallet, count: number): Promise<Operation[]> {
  const all = await wallet.history({ count });
  const first = all[0] && day(all[0].timeMs);
  while (all[0] && all[0].number > 0 && day(all[0].timeMs) === first)
    all.unshift(...(await wallet.history({ before: all[0].number })));
  return all;
}

export function memoOf({ asked, request }: Operation): string {
  return (asked ?? request?.terms)?.memo ?? "";
}

/** Whether each word of the query is in its title, memo, order, amount or date, or in the price of the sale that has these `parts`. */
export function matches(operation: Operation, query: string, parts: Operation[] = []): boolean {
  const { asked, request, amount, timeMs } = operation;
  const { title, badge } = wordingAmong(parts, operation);
  const price = askedOf(operation, parts) && figure(saleOf(operation, parts).asked);
  const order = (asked ?? request?.terms)?.id;
  const text = folded(
    [title, badge, memoOf(operation), order, figure(amount), price, day(timeMs)].join(" "),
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
    return [number, localTime(timeMs), asText(title), status, ...sums, ...words];
  });
  const header = ["number", "time", "what", "status", "amount", "fee", "change", "memo", "order"];
  return `\ufeff${[header, ...rows].map((row) => `${row.join()}\r\n`).join("")}`;
}

/** As RFC 3339 has it, in the day that the screens show. */
function localTime(timeMs: number): string {
  const minutes = -new Date(timeMs).getTimezoneOffset();
  const zone = new Date(Math.abs(minutes) * 60_000).toISOString().slice(11, 16);
  const clock = new Date(timeMs + minutes * 60_000).toISOString();
  return minutes === 0 ? clock : clock.replace("Z", (minutes < 0 ? "-" : "+") + zone);
}

/** A spreadsheet would run a payee's words if a cell began like a formula, by any delimiter that it may expect. */
function asText(text: string): string {
  return `"${text.replace(/(?<=^|[,;\t\n])[\s"]*[=+\-@]/g, "'$&").replaceAll('"', '""')}"`;
}

/** Without case or accents, and with one mark before decimals. */
function folded(text: string): string {
  return text.normalize("NFKD").replace(/\p{M}/gu, "").replaceAll(",", ".").toLowerCase();
}
