// How amounts are put to a member, and read from one.

import { formatAmount, parseAmount, type Quote, type Terms, type Unit } from "../core/index.ts";
import type { Question } from "./parts/review.tsx";
import { isRestId } from "./sales.ts";

/** A page has one mint. */
let unit: Unit | undefined;
export const countIn = (mintsUnit: Unit | undefined) => void (unit = mintsUnit);

export const figure = (amount: bigint) => formatAmount(amount, unit);
export const amountOf = (typed: string) => parseAmount(typed, unit);
export const hasDecimals = () => !!unit?.decimals;
export const signed = (amount: bigint) =>
  amount < 0n ? `−${figure(-amount)}` : `+${figure(amount)}`;

const DAY = new Intl.DateTimeFormat(undefined, { dateStyle: "medium" });
const TIME = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
export const day = (timeMs: number) => DAY.format(timeMs);
export const time = (timeMs: number) => TIME.format(timeMs);
export const when = (timeMs: number) => `${day(timeMs)}, ${time(timeMs)}`;

/** What a payee has written into a request. */
export function particulars({ id, memo }: Terms, author = "The payee"): Question["facts"] {
  const facts = [
    { name: `${author} wrote`, value: memo, isQuoted: true },
    isRestId(id)
      ? { name: "For", value: "The rest of a payment that was too little" }
      : { name: "Order", value: /^code_\w{24}\./.test(id) ? "" : id, isQuoted: true },
  ];
  return facts.filter(({ value }) => value !== "");
}

/** What a payment costs, and what it leaves. */
export function costs({ fee, spendable }: Quote): Question["facts"] {
  return [
    { name: "Fee", value: fee > 0n ? figure(fee) : "None" },
    { name: "Left in your wallet", value: figure(spendable) },
  ];
}

/** What it costs to bring money in, and what arrives. */
export function gains({ amount, fee, saving, reserveFee }: Quote): Question["facts"] {
  return [
    ...(reserveFee ? [{ name: "The reserve's fee, on top", value: figure(reserveFee) }] : []),
    { name: saving ? "Fee, at most" : "Fee", value: fee > 0n ? figure(fee) : "None" },
    { name: saving ? "You get at least" : "You get", value: figure(amount - fee) },
  ];
}
