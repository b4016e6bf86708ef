// How amounts are put to a member, and read from one.

import { Code, Problem, type Quote } from "../core/index.ts";
import type { Question } from "./parts/review.tsx";

export const figure = (amount: bigint) => amount.toLocaleString("en");
export const signed = (amount: bigint) =>
  amount < 0n ? `−${figure(-amount)}` : `+${figure(amount)}`;

export function when(timeMs: number): string {
  return new Date(timeMs).toLocaleString(undefined, {
    month: "short",
    day: "numeric",
    hour: "numeric",
    minute: "2-digit",
  });
}

export function parseAmount(typed: string): bigint {
  // To many a comma or a space comes before the cents, so each passes only between groups of three.
  const text = typed.replace(/\p{Cf}/gu, "").trim();
  if (!/^(\d+|[1-9]\d{0,2}((,\d{3})+|(\s\d{3})+))$/.test(text))
    throw new Problem(Code.badAmount, "Type a whole number.");
  return BigInt(text.replace(/\D/g, ""));
}

/** What a payment costs, and what it leaves. */
export function costs({ fee, spendable }: Quote): Question["facts"] {
  return [
    { name: "Fee", value: fee > 0n ? figure(fee) : "None" },
    { name: "Left in your wallet", value: figure(spendable) },
  ];
}

/** What it costs to bring money in, and what arrives. */
export function gains({ amount, fee, reserveFee }: Quote): Question["facts"] {
  return [
    ...(reserveFee ? [{ name: "The reserve's fee, on top", value: figure(reserveFee) }] : []),
    { name: "Fee", value: fee > 0n ? figure(fee) : "None" },
    { name: "You get", value: figure(amount - fee) },
  ];
}
