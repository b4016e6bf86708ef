// A sale is a request, the requests for its rest, and all that was paid for them.

import {
  saleIn,
  type OpenRequest,
  type Operation,
  type Terms,
  type Wallet,
} from "../core/index.ts";

export interface Sale {
  asked: bigint;
  /** What has come and has not failed, whether or not it is final. */
  got: bigint;
  /** The part of that which is not final. */
  unsettled: bigint;
  /** What had paid it in full, if this came after that. */
  earlier: Sale | undefined;
  /** Its first payment is older than the history that was given, so none of these sums is the whole. */
  isCut: boolean;
}

/** The request that it is held against. A recovered token has that of its sale's first payment. */
export function askedOf(operation: Operation, history: Operation[]): Terms | undefined {
  if (!operation.lockedTo || operation.asked) return operation.asked;
  const id = restIdOf(operation);
  return history.find((it) => it.asked && it.number < operation.number && restIdOf(it) === id)
    ?.asked;
}

/** The operation must be held against a request. */
export function saleOf(operation: Operation, history: Operation[]): Sale {
  const terms = askedOf(operation, history)!;
  const id = restId(terms);
  const parts = history
    .filter((it) => it.number !== operation.number && restIdOf(it) === id)
    .concat(operation)
    .sort((a, b) => a.number - b.number);
  const isCut = parts[0]!.asked?.id === id;
  let sale: Sale | undefined;
  for (const part of parts) {
    const asked = (part.asked ?? terms).amount;
    // A payment of the rest is no sale by itself, while the other parts can still be lost.
    const atRisk = sale && asked < sale.asked ? sale.unsettled : 0n;
    if (!sale || sale.got - atRisk >= sale.asked) {
      if (part.number > operation.number) break;
      // A recovered token that comes after a paid sale may have answered any part of it.
      const due = sale && !part.asked ? part.amount : asked;
      sale = { asked: due, got: 0n, unsettled: 0n, earlier: sale, isCut };
    }
    const worth = part.problem ? 0n : part.amount - part.lost;
    sale.got += worth;
    if (!isFinal(part)) sale.unsettled += worth;
  }
  return sale!;
}

/** Returns what finds the payments of an operation's sale, without going through the history for each. */
export function partsIn(history: Operation[]): (operation: Operation) => Operation[] {
  const sales = new Map<string | undefined, Operation[]>();
  for (const operation of history) {
    const id = restIdOf(operation);
    if (id) sales.set(id, [...(sales.get(id) ?? []), operation]);
  }
  return (operation) => sales.get(restIdOf(operation)) ?? [];
}

/** What is still to be asked for. */
export function missingOf(operation: Operation, history: Operation[]): bigint {
  if (!askedOf(operation, history)) return 0n;
  const { asked, got } = saleOf(operation, history);
  return asked - got;
}

/** The sale of that request, if it is on the wallet's list. */
export async function openSaleOf(
  wallet: Wallet,
  { payee }: Terms,
): Promise<OpenRequest | undefined> {
  const sales = await wallet.openRequests();
  return sales.find(({ terms }) => saleIn(terms.payee.salt) === saleIn(payee.salt));
}

/** The id of each request for the rest of this one. */
export function restId({ id, payee }: Terms): string {
  return id.startsWith(REST) ? id : REST + saleIn(payee.salt);
}

export function isRestId(id: string): boolean {
  return new RegExp(`^${REST}[0-9a-f]{12}$`).test(id);
}

/** A token that was recovered knows no request, and pays its sale all the same. */
function restIdOf({ asked, lockedTo }: Operation): string | undefined {
  return asked ? restId(asked) : lockedTo && REST + saleIn(lockedTo);
}

export function isFinal(operation: Operation): boolean {
  return operation.status === "done" || isFinalOffline(operation);
}

export function isFinalOffline({ status, isFinal }: Operation): boolean {
  return status === "pending" && !!isFinal;
}

const REST = "Rest of ";
