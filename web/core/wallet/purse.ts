// All that a wallet keeps. It is plain data, and changes only as a whole.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import type { Transfer } from "../net/reserve.ts";
import { random32, type Hex } from "../protocol/borsh.ts";
import type { FederationFile } from "../protocol/federation.ts";
import type { Payee } from "../protocol/locks.ts";
import { worth, type Note } from "../protocol/notes.ts";
import type { AttestedDeposit, Payout, Receipt } from "../protocol/statements.ts";
import { drawSeries, startOf, type Counters } from "./counters.ts";

export interface Purse extends Counters {
  /** Random, to tell it from any that later takes its place, even with the same words. */
  id: Hex;
  words: string;
  file: FederationFile;
  gateways: string[];
  /** Of this device's address for locked notes. */
  salt: Hex;
  /** A restore has begun, and has not yet written down the notes that it found. */
  restoring?: Restoring;
  /** A restore has yet to learn from the reserve whether a deposit was never claimed. */
  isSeekingDeposits?: boolean;
  /** The mint has refused some of the wallet's own notes, and has not yet been asked about the others. */
  mayBeOvertaken?: boolean;
  /** What can be spent, oldest first. Every other note belongs to an operation or to `restoring`. */
  notes: Held[];
  /** The serial of every note that this wallet has had. */
  seen: Set<Hex>;
  /** Oldest first. An operation's number is its place here. */
  operations: Operation[];
}

export interface Restoring {
  /** What the balance held. A copy of this purse may have paid with them, so they are reissued too. */
  notes: Held[];
  /** Those whose locked tokens are looked for. */
  payees: Payee[];
}

/** A note and the means to spend it. With a tweak it is locked, and the secret is the payee's. */
export interface Held extends Note {
  secret: Hex;
  tweak?: Hex;
  /** Of the request that issued it, if that was this wallet's. */
  position?: bigint;
  /** It has joined the balance from a token without being reissued, so others can still spend it. */
  isExposed?: boolean;
}

export interface Operation {
  number: number;
  /** Counts its changes, so that of two tabs that take the same step only one records it. */
  revision: number;
  kind:
    | "faucet"
    | "deposit"
    | "send"
    | "lock"
    | "receive"
    | "receiveLocked"
    | "redeem"
    | "change"
    | "restore"
    /** Notes were dropped, because they were spent elsewhere: by another device, unless it `isExposed`. */
    | "overtaken";
  /**
   * `unclaimed` is a payment whose token has not been seen spent. A `send` is `done` once it has been,
   * by the payee or by anyone else, and `returned` if this wallet has received the token itself.
   */
  status: "pending" | "unclaimed" | "done" | "takenBack" | "returned" | "failed";
  /** When it was last tried, the mint had no room for its payout. */
  isBacklogged?: boolean;
  /** It was pending when a restore began, so a copy of this purse may know its notes and its draft. */
  isShared?: boolean;
  /** The notes that it dropped were exposed, so anyone who had their token can have spent them. */
  isExposed?: boolean;
  /** Its token was made with no answer to the question whether the wallet is overtaken. */
  isUnchecked?: boolean;
  /** The shared operation whose notes this restore reissues. */
  sequelOf?: number;
  /** The part of its amount that did not move the balance when a restore began it. */
  known?: bigint;
  timeMs: number;
  amount: bigint;
  fee: bigint;
  /** The worth of those of its notes that turned out to be spent. */
  lost: bigint;
  problem?: { code: number; message: string };
  receipts: Receipt[];
  /** The notes that it has yet to hand in, or those of its unclaimed token. */
  notes: Held[];
  token?: string;
  /** The serials of the token that show whether it is spent. */
  serials?: Hex[];
  /** The worth of those notes of its unclaimed token that have been seen spent. */
  seenSpent?: bigint;
  /** Of the token that it received. */
  tokenId?: Hex;
  transfer?: Transfer;
  payout?: Payout;
  payee?: Payee;
  /** The denominations that it asks for, if it makes change. */
  wanted?: number[];
  /** The wallet's own notes that its draft hands in beside a locked token's. */
  padding?: Held[];
  draft?: Draft;
}

/** With the operation and the 12 words, this fixes every byte of a request. */
export interface Draft {
  counter: number;
  /** It is random, so no other device makes this request, even with the same notes and counter. Earlier versions had none. */
  salt?: Hex;
  keyset: Hex;
  /** Either the deposit, or this many of the operation's first notes, with its padding. */
  inputs: AttestedDeposit | number;
  denominations: number[];
  /** In place of new notes, at a mint that issues none. */
  payout?: Payout;
}

export interface Balance {
  spendable: bigint;
  /** Change on its way through the mint, and deposits that the reserve may yet refuse. */
  pending: bigint;
  /** Locked to this device. It is final, but the 12 words do not cover it until it is reissued. */
  locked: bigint;
  /** Received but not reissued: whoever else knows these notes can still spend them. */
  unconfirmed: bigint;
}

export const newSalt = (): Hex => bytesToHex(randomBytes(16));

export function newPurse(
  words: string,
  file: FederationFile,
  gateways: string[],
  isRestoring: boolean,
): Purse {
  const counters = isRestoring ? drawSeries(new Set()) : startOf(0);
  return {
    id: random32(),
    words,
    file,
    gateways,
    salt: newSalt(),
    ...counters,
    restoring: isRestoring ? { notes: [], payees: [] } : undefined,
    notes: [],
    seen: new Set(),
    operations: [],
  };
}

export function begin(
  purse: Purse,
  fields: Pick<Operation, "kind" | "amount"> & Partial<Operation>,
): Operation {
  const fresh = { revision: 0, timeMs: Date.now(), fee: 0n, lost: 0n, receipts: [], notes: [] };
  const operation: Operation = {
    number: purse.operations.length,
    status: "pending",
    ...fresh,
    ...fields,
  };
  purse.operations.push(operation);
  return operation;
}

export function withdraw(purse: Purse, notes: Held[]): Held[] {
  const taken = new Set(notes);
  purse.notes = purse.notes.filter((note) => !taken.has(note));
  return notes;
}

/** Adds an operation's notes to the balance. If a copy may know them, they are reissued first. */
export function release(purse: Purse, { isShared, number }: Operation, notes: Held[]): void {
  if (notes.length === 0) return;
  const amount = worth(notes);
  if (isShared) begin(purse, { kind: "restore", amount, known: amount, notes, sequelOf: number });
  else {
    // An answer may come late, so the order of arrival would not do for the sentinel.
    purse.notes = [...purse.notes, ...notes].sort((a, b) => issuedAt(a) - issuedAt(b));
  }
}

/** No restore finds a token's notes, so they come last. Earlier versions kept no position for any. */
export const issuedAt = ({ position, isExposed }: Held) =>
  Number(position ?? (isExposed ? Number.MAX_SAFE_INTEGER : 0));

/** Drops spent notes of the balance. The exposed ones get one line in the history, and the others the next. */
export function writeOff(purse: Purse, gone: Held[]): void {
  withdraw(purse, gone);
  for (const isExposed of [true, false]) {
    const amount = worth(gone.filter((note) => !!note.isExposed === isExposed));
    if (amount > 0n) begin(purse, { kind: "overtaken", status: "done", amount, isExposed });
  }
}

/** Returns the notes that are new to the wallet, and remembers them. */
export function admit(purse: Purse, notes: Held[]): Held[] {
  return notes.filter(({ serial }) => !purse.seen.has(serial) && purse.seen.add(serial));
}

/**
 * A token has proved spent, perhaps by this operation's twin in a copy of this purse. A purse cannot tell
 * whether it has been copied, so that goes for every locked token, and after a restore for any.
 */
export function mayBeDoneElsewhere({ kind, isShared, lost }: Operation): boolean {
  return lost > 0n && (kind === "receiveLocked" || (kind === "receive" && !!isShared));
}

/** Whether its requests pay someone, so that a member who hears "failed" will pay again. */
export function isPayment({ kind }: Operation): boolean {
  return kind === "redeem" || kind === "lock";
}

/** What the accepted requests of a redemption have told the reserve to pay. */
export function paidOut({ receipts }: Operation): bigint {
  return receipts.reduce((sum, { fact }) => sum + (fact.payout?.amount ?? 0n), 0n);
}

export function balanceOf(purse: Purse): Balance {
  const balance = { spendable: worth(purse.notes), pending: 0n, locked: 0n, unconfirmed: 0n };
  for (const operation of purse.operations) {
    const { kind, status, notes, amount } = operation;
    if (status !== "pending") continue;
    if (kind === "receive" || kind === "send" || kind === "restore")
      balance.unconfirmed += worth(notes);
    else if (kind === "receiveLocked") balance.locked += worth(notes);
    else if (kind === "deposit") balance.pending += amount;
    else if (kind === "redeem") balance.pending += worth(notes) - (amount - paidOut(operation));
    else balance.pending += worth(notes) - (kind === "lock" ? amount : 0n);
  }
  balance.unconfirmed += worth(purse.restoring?.notes ?? []);
  for (const { padding = [] } of purse.operations) balance.pending += worth(padding);
  return balance;
}
