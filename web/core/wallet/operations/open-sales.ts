// The sales that a payee still waits for. A sale is a request and the requests for its rest.

import { LISTED_REQUESTS_MAX, UNSORTED_REQUESTS_MAX } from "../../limits.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { digestOf, isExpired, type Terms } from "../../protocol/payments.ts";
import type { Operation } from "../operation.ts";
import { keepRequest, keptRequests, NAME, operationAt, operationsNamed } from "../store/past.ts";
import type { Kept } from "../store/past.ts";
import type { Purse } from "../store/purse.ts";

/** Show its `request` only if that is for the `missing` amount. If not, ask for the rest anew. */
export interface OpenRequest extends Pick<Kept, "request" | "terms" | "timeMs"> {
  missing: bigint;
}

/** A locked token has only its request's salt, so that must tell which sale it is for. */
export function saleIn(salt: Hex): Hex {
  return salt.slice(0, 12);
}

/** One for each sale that lacks more than the fee for a note. Oldest first. */
export function openSales(purse: Purse, noteFee: bigint): OpenRequest[] {
  return listedSales(purse).flatMap(({ requests, parts }) => {
    const first = requests[0]!;
    const missing = first.terms.amount - gotBy(parts);
    const isLive = ({ terms }: Kept) =>
      terms.amount === missing && !parts.some((it) => it.asked!.payee.salt === terms.payee.salt);
    const { request, terms } = requests.findLast(isLive) ?? first;
    const isOpen = (parts.length === 0 || missing > noteFee) && !isExpired(terms);
    return isOpen ? [{ request, terms, missing, timeMs: first.timeMs }] : [];
  });
}

/** Lists a new request. Now and then it drops the sales that nothing can open again. */
export function list(purse: Purse, kept: Kept): void {
  keepRequest(purse, kept);
  const count = purse.requests?.length ?? 0;
  if (count > 0 && count % UNSORTED_REQUESTS_MAX === 0)
    purse.requests = listedSales(purse).flatMap(({ requests, parts }) => {
      const got = gotBy(parts.filter(({ status }) => status === "done"));
      const isOver =
        got >= requests[0]!.terms.amount || requests.every((it) => isExpired(it.terms));
      return isOver ? [] : requests.map(({ terms }) => terms.payee.salt);
    });
  purse.requests = [...(purse.requests ?? []), kept.terms.payee.salt].slice(-LISTED_REQUESTS_MAX);
}

/** The index by request has only its last payment, so the request itself lists them all. */
export function filePart(purse: Purse, { asked, number }: Operation): void {
  const [kept] = keptRequests(purse, asked ? [asked.payee.salt] : []);
  if (kept) keepRequest(purse, { ...kept, parts: [...(kept.parts ?? []), number] });
}

export function paymentsOf(purse: Purse, requests: { terms: Terms }[]): (Operation | undefined)[] {
  return operationsNamed(
    purse,
    requests.map(({ terms }) => NAME.answered(digestOf(terms))),
  );
}

/** Each with its payments that have not failed. */
function listedSales(purse: Purse): { requests: Kept[]; parts: Operation[] }[] {
  const kept = keptRequests(purse, purse.requests ?? []).map((it) => it!);
  const lasts = paymentsOf(purse, kept);
  const sales = new Map<Hex, { requests: Kept[]; parts: Operation[] }>();
  for (const [i, request] of kept.entries()) {
    const name = saleIn(request.terms.payee.salt);
    const sale = sales.get(name) ?? { requests: [], parts: [] };
    const numbers = new Set([...(request.parts ?? []), ...(lasts[i] ? [lasts[i].number] : [])]);
    const parts = [...numbers].map((number) => operationAt(purse, number));
    sale.requests.push(request);
    sale.parts.push(...parts.filter(({ problem }) => !problem));
    sales.set(name, sale);
  }
  return [...sales.values()];
}

function gotBy(parts: Operation[]): bigint {
  return parts.reduce((sum, { amount, lost }) => sum + amount - lost, 0n);
}
