// All that a wallet keeps. It changes in transactions, and `store/past.ts` says how it is stored.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import type { BankAccount } from "../../net/reserve.ts";
import type { Amendment } from "../../protocol/amendments.ts";
import { random32, type Hex } from "../../protocol/borsh.ts";
import type { Federation, FederationFile, Handover } from "../../protocol/federation.ts";
import { worth, type Note } from "../../protocol/notes.ts";
import { formatAmount } from "../../protocol/unit.ts";
import { startOf, type Counters } from "../operations/counters.ts";
import { paidOut } from "../operation.ts";
import type { Kind, Line, Operation, State, Subject } from "../operation.ts";
import type { Overdrafts } from "../operations/overdrafts.ts";
import type { Ownership } from "../ownership/state.ts";
import { markSeen, nextNumber, Past, unseen } from "./past.ts";
import { worthOfPile, type Pile } from "./pile.ts";
import type { Slots } from "../operations/slots.ts";

export interface Purse extends Counters {
  /** Random, to tell it from any that later takes its place, even with the same words. */
  id: Hex;
  words: string;
  /** The member has shown that the words are written down. */
  isBackedUp: boolean;
  /** Those of the wallets that an earlier release has replaced here. They may own an account at the reserve. */
  formerWords: string[];
  file: FederationFile;
  /** Those of the invite, before any amendment. */
  gateways: string[];
  /** The chain that it has verified, oldest first. */
  /** How many links of the mint's chain its past holds. */
  linkCount?: number;
  /** How often it has dropped links that a signed restart had lost. A tab that counts fewer drops its own. */
  chainCuts?: number;
  handover?: Handover;
  /** A chain that was stored without its endorsements. It gives the addresses until the links reach as far. */
  amendments?: Amendment[];
  /** A request for notes in the active keyset has been refused for good, as any other would be. */
  isKeysetClosed: boolean;
  overdrafts?: Overdrafts;
  /** Of this device's address for locked notes. */
  salt: Hex;
  /** The salts of the latest requests that it has made to be paid in person. Oldest first. */
  requests?: Hex[];
  slots?: Slots;
  /** The member's payout accounts, each with the inputs digest that gives its key. */
  accounts: { account: Hex; inputsDigest: Hex }[];
  /** The latest cash-out addresses. One `isWaiting` if it was paid to, and has not been seen empty since. */
  cashOuts?: { account: Hex; payee: BankAccount | null; isWaiting?: boolean }[];
  notices: Notices;
  /** How many losses the mint had accepted when the wallet last heard from it. */
  losses?: number;
  /** How many records an unfinished search has filled with its answers, and the count of losses then. */
  findings?: { pages: number; losses: number };
  /** What is left of the fee that the member has allowed the last restore, if there was a limit. */
  restoreFeeLeft?: bigint;
  ownership: Ownership;
  /** An earlier release has had these words since the last restore. Its locks are under no request's tag. */
  isUpgraded?: boolean;
  /** It has met another device, which may have run that release. A restore finds its locks. */
  mayLackLocks?: boolean;
  /** An earlier release restored it, and had yet to look for the claimed locks of the devices before it. */
  mustListLocks?: boolean;
  /** What can be spent, besides the pile. Every other note belongs to an operation. */
  notes: Held[];
  pile?: Pile;
  /** Those that are open, the newest, and any that this transaction has fetched. Oldest first. */
  operations: Operation[];
  /** How many of the other operations are unclaimed payments. */
  unclaimedInPast: number;
  past: Past;
}

/** What the wallet knows of the list of restore notices. */
export interface Notices {
  /** How many it has tested. */
  read: number;
  /** The ids of those with its MAC that are no news: it has filed them, or has dealt with them. */
  own: Hex[];
  /** The ids of those with its MAC that a request in flight may have filed. */
  undecided: Hex[];
  /** How many operations it had when it last read another device's notice. */
  operationsOvertaken: number;
  /** How often it has learnt of a restore on another device. */
  timesOvertaken?: number;
}

/** A note and the means to spend it. With a tweak it is locked, and the secret is the payee's. */
export interface Held extends Note {
  secret: Hex;
  tweak?: Hex;
  /** The number of the operation whose request made it. */
  issuedTo?: number;
  /** It has joined the balance from a token without being reissued, so others can still spend it. */
  isExposed?: boolean;
  /** It has joined the balance from a restore without being reissued, so another device may hold it. */
  isShared?: boolean;
}

export interface Balance {
  spendable: bigint;
  /** Change on its way through the mint, and deposits that the reserve may yet refuse. */
  pending: bigint;
  /** Locked to this device and not yet reissued. Until then it is not final, nor covered by the words. */
  locked: bigint;
  /** Received but not reissued: whoever else knows these notes can still spend them. */
  unconfirmed: bigint;
}

/** For a message, which a member may read. */
export function figure({ file }: Pick<Purse, "file">, amount: bigint): string {
  const { unit } = file.charter;
  return unit ? formatAmount(amount, unit) : String(amount);
}

export const newSalt = (): Hex => bytesToHex(randomBytes(16));

export function newPurse(words: string, file: FederationFile, gateways: string[]): Purse {
  return {
    id: random32(),
    words,
    isBackedUp: false,
    formerWords: [],
    file,
    gateways,
    isKeysetClosed: false,
    salt: newSalt(),
    ...startOf(0),
    accounts: [],
    notices: { read: 0, own: [], undecided: [], operationsOvertaken: 0 },
    ownership: { state: "sole" },
    notes: [],
    operations: [],
    unclaimedInPast: 0,
    past: new Past(),
  };
}

/** What a new operation is given. */
export type Beginning = Partial<Line> & { amount: bigint } & {
    [K in Kind]: Subject<K> & State<K>;
  }[Kind];

export function begin(purse: Purse, fields: Beginning): Operation {
  const fresh = { revision: 0, timeMs: Date.now(), fee: 0n, lost: 0n, receipts: [], notes: [] };
  const operation: Operation = { number: nextNumber(purse), ...fresh, ...fields };
  purse.operations.push(operation);
  return operation;
}

/** The state of an operation that is in this step. */
export const at = <const Name>(step: Name) => ({ status: "pending", step }) as const;

export function inActiveKeyset({ notes }: Purse, { keysets }: Federation): Held[] {
  return notes.filter(({ keyset }) => keyset === keysets.active);
}

export function withdraw(purse: Purse, notes: Held[]): Held[] {
  const taken = new Set(notes);
  purse.notes = purse.notes.filter((note) => !taken.has(note));
  return notes;
}

/** Drops spent notes of the balance. The exposed ones get one line in the history, and the others the next. */
export function writeOff(purse: Purse, spent: Held[], isByRestore = false): void {
  withdraw(purse, spent);
  const exposed = worth(spent.filter(({ isExposed }) => isExposed));
  const amount = worth(spent) - exposed;
  if (exposed > 0n) begin(purse, { kind: "gone", status: "done", amount: exposed });
  if (amount === 0n) return;
  // The wallet learns of one loss in parts: from a request that is refused, and from asking about the rest.
  const last = purse.operations.at(-1);
  if (last?.kind !== "overtaken")
    return void begin(purse, { kind: "overtaken", status: "done", amount, isByRestore });
  last.amount += amount;
  last.isByRestore ||= isByRestore;
}

/** Returns the notes that are new to the wallet, and remembers them. */
export function admit(purse: Purse, notes: Held[]): Held[] {
  const fresh = unseen(
    purse,
    notes.map(({ serial }) => serial),
  );
  markSeen(purse, fresh);
  return notes.filter(({ serial }) => fresh.delete(serial));
}

/** Whether it has no note or unclaimed token, and no request in flight that may bring one. */
export function holdsNothing({ notes, pile, operations, unclaimedInPast }: Purse): boolean {
  const isIdle = (it: Operation) => it.notes.length === 0 && !it.draft && it.status !== "unclaimed";
  return notes.length === 0 && !pile && unclaimedInPast === 0 && operations.every(isIdle);
}

export function balanceOf(purse: Pick<Purse, "notes" | "pile" | "operations">): Balance {
  const spendable = worth(purse.notes) + worthOfPile(purse);
  const balance = { spendable, pending: 0n, locked: 0n, unconfirmed: 0n };
  for (const operation of purse.operations) {
    const { kind, status, notes, amount, padding = [] } = operation;
    if (status !== "pending" || operation.step === "signing") continue;
    if (kind === "receive" || kind === "send" || kind === "restore")
      balance.unconfirmed += operation.isCut ? amount : worth(notes);
    else if (kind === "receiveLocked") balance.locked += worth(notes);
    else if (kind === "deposit") balance.pending += amount;
    else if (kind === "redeem") balance.pending += worth(notes) - (amount - paidOut(operation));
    else balance.pending += worth(notes) - (kind === "lock" ? amount : 0n);
    balance.pending += worth(padding);
  }
  return balance;
}
