// A line of the history, and the steps that each kind takes. See "Operations" in `docs/wallet.md`.

import type { DelayCode } from "../errors.ts";
import type { Transfer } from "../net/reserve.ts";
import type { Hex } from "../protocol/borsh.ts";
import type { Payee } from "../protocol/locks.ts";
import type { PaymentRequest, Refusal, Terms } from "../protocol/payments.ts";
import type { Request } from "../protocol/request.ts";
import type { Receipt } from "../protocol/statements.ts";
import type { SignedDraft } from "./operations/cheques.ts";
import type { Claim } from "./operations/tagged.ts";
import type { Draft } from "./operations/draft.ts";
import type { Pointer } from "./operations/pointers.ts";
import type { Held } from "./store/purse.ts";

/** A field that an operation's kind or step does not have reads as `undefined`. */
export type Operation = Padded<{ [K in Kind]: Line & Subject<K> & State<K> }[Kind]>;
export type OperationOf<K extends Kind> = Extract<Operation, { kind: K }>;
export type Pending = Extract<Operation, { status: "pending" }>;
export type Kind = keyof Kinds;

interface Kinds {
  faucet: {
    subject: { transfer: Transfer };
    state: Step<"transferring"> | Ended<"done"> | Stopped<"failed">;
  };
  /** From the member's accounts at the reserve to another. If it has failed, its `moves` are those that were made. */
  transfer: {
    subject: { moves: Transfer[] };
    state: Step<"transferring"> | Ended<"done"> | Stopped<"failed">;
  };
  deposit: {
    /** The `moves` bring the money into the transfer's account, from the member's others. */
    subject: { transfer: Transfer; moves?: Transfer[] };
    /** It is `elsewhere` if another device with these words has claimed it. */
    state:
      | Step<"gathering">
      | Step<"transferring">
      | (Step<"claiming"> & { draft: Draft })
      | Ended<"done">
      | Stopped<"elsewhere">
      /** The reserve may have refused it from a backup, so for a while the wallet looks for its transfer. */
      | (Stopped<"failed"> & { refused?: { draft: Draft | undefined } });
  };
  send: {
    /** With a `refusal`, the shop did not want the token, and the wallet takes it back. */
    subject: Answering & {
      refusal?: Refusal;
      /** The operation in which this wallet has received the token. That decides how this one ends. */
      receivedIn?: number;
      /** Its token is a cheque, whose notes are worth the amount and this fee. */
      cheque?: { inputsDigest: Hex; fee: bigint };
      /** The id of the request that made its token, if the Rust wallet has paid that with a key. */
      keyedToken?: Hex;
    };
    /**
     * It is `done` once its token is spent, by the payee or by anyone else, and `overtaken` if a restore
     * may have done that. It is `returned` if this wallet has received the token in another operation.
     */
    state:
      | (Step<"signing"> & { draft?: Draft })
      | Unclaimed
      | ((AtMint<"returning"> | Ended<"done">) & { unanswered?: Unanswered })
      | Ended<"takenBack" | "overtaken">
      | (Ended<"returned"> & { isAllBack?: boolean })
      | Stopped<"failed">;
  };
  lock: {
    /** Release 977a911 wrote no memo, so a restore must be given the payee of a lock that it made. */
    subject: Answering & { payee: Payee; lacksMemo?: boolean };
    state: AtMint<"spending"> | Unclaimed | Ended<"done"> | Stopped<"failed">;
  };
  receive: Receiving;
  receiveLocked: Receiving;
  redeem: {
    /** With no account, each of its requests pays a fresh one of the member's own. */
    subject: {
      payout: { account: Hex | null; amount: bigint };
      /** Its accepted requests by their ids, until the reserve has paid them. */
      unpaid?: Record<Hex, Request>;
      /** Those that the mint has given up, if some of their money is lost. They are a claim on its operators. */
      voidReceipts?: Receipt[];
    };
    state: AtMint<"spending"> | Step<"delivering"> | Ended<"done"> | Stopped<"failed">;
  };
  change: {
    /** The denominations that it asks for, and the address of the request that it is about to pay. */
    subject: { wanted: number[]; pointsTo?: Pointer };
    state: AtMint<"spending"> | Ended<"done"> | Stopped<"failed">;
  };
  restore: {
    subject: {
      /** Of the token that it recovers. */
      tokenId?: Hex;
      /** The salt of the address that this token was locked to. */
      lockedTo?: Hex;
      /** The request with that address, if the wallet has kept it. */
      asked?: Terms;
      /** The shared operation whose notes it reissues. */
      sequelOf?: number;
      /** It reissues the balance because the mint has accepted a loss. */
      followsLoss?: boolean;
      /** Its one note is worth more than its amount. The rest is not the member's, pays the fee, and is dropped. */
      isCut?: boolean;
      /** The sum of the locked payments that it found no payee for. They may be claimed or not. */
      untraced?: bigint;
    };
    /** It is `offered` while the member has not agreed to its fee. It then holds no money. */
    state:
      | (Step<"searching"> & { search: Search })
      | (Ended<"offered"> & Offered)
      /** An offer `hasLapsed` if all of its money was spent first. */
      | (Ended<"done"> & { hasLapsed?: boolean })
      | AtMint<"reissuing">
      | Stopped<"failed">;
  };
  /** Looks at the reserve for deposits that no request with one of these inputs digests has claimed. */
  findDeposits: {
    subject: object;
    state: (Step<"searching"> & { claimed: Hex[] }) | Ended<"done">;
  };
  /** Drops notes that another device with these words has spent. */
  overtaken: { subject: { isByRestore: boolean }; state: Ended<"done"> };
  /** Drops spent notes of a token that was never reissued. Anyone who had it can have spent them. */
  gone: { subject: object; state: Ended<"done"> };
  /** Drops notes of a keyset that a signed restart has lost. */
  void: { subject: object; state: Ended<"done"> };
}

interface Offered {
  payees: Payee[];
  found: Pick<Held, "serial" | "denomination">[];
  /** When the search ended. The other device may have gone on paying since. */
  foundMs?: number;
  /** The member had agreed to an earlier offer, whose sum or fee no longer holds. */
  isRevised?: boolean;
}

export interface Search {
  payees: Payee[];
  feeMax: bigint | undefined;
  /** The sum that the member was offered. */
  amountMin?: bigint;
}

interface Answering {
  /** The one that it pays. */
  request?: PaymentRequest;
  /** Shows anyone that the request is paid. */
  proof?: string;
}

interface Receiving {
  subject: {
    tokenId?: Hex;
    /** The wallet's own payment whose token it is. */
    returns?: number;
    /** As that payment has it. */
    keyedToken?: Hex;
    /** The request that it was made for. A token that names none counts for the one that was shown. */
    asked?: Terms;
    /** The request that was shown, if the token was made for another. */
    shown?: Terms;
    /** This wallet has locked it to its own address. */
    isOwnLock?: boolean;
    /** It is locked to a request that the wallet was waiting for, so it is final even before its reissue. */
    isFinal?: boolean;
  };
  /** It is `unknown` if the token proved spent, and a copy of this wallet may have received it. */
  state:
    | (Step<"cashing"> & { draft: SignedDraft })
    | (AtMint<"reissuing"> & { claim?: Claim })
    | Ended<"done">
    | Stopped<"unknown" | "failed">;
}

export interface Line {
  number: number;
  /** Counts its changes, so that of two tabs that take the same step only one records it. */
  revision: number;
  timeMs: number;
  amount: bigint;
  fee: bigint;
  /** Of money that comes in: the fee that it would have cost when it began. */
  feeQuoted?: bigint;
  /** Of a payment: the fees of the change that was made for it. Those lines of the history count them. */
  changeFee?: bigint;
  /** The worth of those of its notes that turned out to be spent. */
  lost: bigint;
  receipts: Receipt[];
  /** The notes that it has yet to hand in, or those of its unclaimed token. */
  notes: Held[];
  /** It was pending when a restore began, so a copy of this purse may know its notes and its draft. */
  isShared?: boolean;
  /** The part of its amount that did not move the balance when a restore began it. */
  known?: bigint;
}

interface Step<Name> {
  status: "pending";
  step: Name;
  /** Why it was last told to wait. */
  delay?: DelayCode;
}

/** A step that makes requests. It has no draft between two of them. */
interface AtMint<Name> extends Step<Name> {
  draft?: Draft;
  /** The wallet's own notes that the draft hands in beside a locked token's. */
  padding?: Held[];
}

/** A payment whose token has not been seen spent. */
export interface Unclaimed {
  status: "unclaimed";
  token: string;
  /** Those that show whether the token is spent. */
  serials: Hex[];
  /** The worth of those of its notes that have been seen spent. */
  seenSpent?: bigint;
  /** It was made without the mint's word, so another device or a copy may have spent its notes before. */
  isUnchecked?: boolean;
  /** Its shop has not answered yet, and the wallet keeps asking. */
  isUndelivered?: boolean;
}

/** What a shop had not answered when the member asked for it back. If that comes too late, the shop is asked again. */
export interface Unanswered {
  token: string;
  tokenId: Hex;
}

type Ended<Status> = { status: Status };
type Stopped<Status> = { status: Status; problem: { code: number; message: string } };
export type Subject<K extends Kind> = { kind: K } & Kinds[K]["subject"];
export type State<K extends Kind> = Kinds[K]["state"];

type KeysOf<Union> = Union extends unknown ? keyof Union : never;
type Padded<Case, Union = Case> = Case extends unknown
  ? Case & { [Key in Exclude<KeysOf<Union>, keyof Case>]?: undefined }
  : never;

/** Ends the operation's step, and drops all that belonged to that step alone. */
export function moveTo<O extends Operation>(operation: O, state: State<O["kind"]>): void {
  for (const field of Object.keys(STATE_FIELDS)) Reflect.deleteProperty(operation, field);
  Object.assign(operation, state);
}

const STATE_FIELDS: Record<KeysOf<State<Kind>>, true> = {
  status: true,
  step: true,
  delay: true,
  draft: true,
  padding: true,
  claim: true,
  search: true,
  payees: true,
  found: true,
  foundMs: true,
  isRevised: true,
  refused: true,
  isAllBack: true,
  hasLapsed: true,
  unanswered: true,
  claimed: true,
  token: true,
  serials: true,
  seenSpent: true,
  isUnchecked: true,
  isUndelivered: true,
  problem: true,
};

/**
 * What a call that moves money returns. Only one that has `failed` may be made again, and then less what
 * `paidOut` says. The wallet carries on with one that is `pending`. Another device has or may have
 * finished one that is `inDoubt`, or a shop may have taken a token that it refused.
 */
export type Started = Operation & { progress: "done" | "failed" | "pending" | "inDoubt" };

export function started(operation: Operation): Started {
  return { ...operation, progress: progressOf(operation) };
}

/** Of the answer to a request, it says whether that is paid. A token that has come back has paid nobody. */
function progressOf(operation: Operation): Started["progress"] {
  const { kind, status, request, proof, isUndelivered } = operation;
  if (kind !== "send" || !request) return PROGRESS[status];
  if (proof) return "done";
  if (isUndelivered || status === "pending") return "pending";
  if (hasPaidNobody(operation)) return "failed";
  const isHandedOver = status === "unclaimed" || status === "done";
  return isHandedOver && !request.terms.deliverTo ? "done" : "inDoubt";
}

/** What `takeBack` returns. Its progress says whether the money has come back. */
export function takenBack(payment: Operation): Started {
  return { ...payment, progress: payment.status === "done" ? "failed" : PROGRESS[payment.status] };
}

/** Whether a lock was never made, or all of a token has come back. A shop's refusal does not show that. */
export function hasPaidNobody(operation: Operation): boolean {
  const { kind, status, lost, isAllBack, cheque, proof } = operation;
  if (kind === "lock") return status === "failed";
  // A shop can cash only all of a cheque, and the wallet has looked for that before it ends one.
  if (cheque) return !proof && (status === "takenBack" || status === "done");
  return status === "takenBack" ? lost === 0n : !!isAllBack;
}

/**
 * What a received token leaves unpaid of the request that was shown, or else of the one that it answers. That is all
 * of it if the token was made for another request, and negative if it was too much.
 */
export function missing({ asked, shown, amount, lost }: Operation): bigint {
  if (shown) return shown.amount;
  return asked ? asked.amount - (amount - lost) : 0n;
}

/** Whether it is a shop's, which takes all of a token or none. */
export function isAllOrNothing({ asked }: Operation): boolean {
  return !!asked?.deliverTo;
}

const PROGRESS: Record<Operation["status"], Started["progress"]> = {
  pending: "pending",
  offered: "pending",
  unclaimed: "done",
  done: "done",
  takenBack: "done",
  returned: "done",
  failed: "failed",
  elsewhere: "inDoubt",
  unknown: "inDoubt",
  overtaken: "inDoubt",
};

/**
 * A token has proved spent, perhaps by this operation's twin in a copy of this purse. A purse cannot tell
 * whether it has been copied, so that goes for every locked token, and after a restore for any.
 */
export function mayBeDoneElsewhere({
  kind,
  isShared,
  lost,
}: Pick<Operation, "kind" | "isShared" | "lost">): boolean {
  return lost > 0n && (kind === "receiveLocked" || (kind === "receive" && !!isShared));
}

/** Whether it is a restore that the member has asked for. */
export function isSearch({ kind, tokenId, followsLoss, sequelOf }: Operation): boolean {
  return kind === "restore" && !tokenId && !followsLoss && sequelOf === undefined;
}

/** Whether its requests pay someone, so that a member who hears "failed" will pay again. */
export function isPayment({ kind }: Operation): boolean {
  return kind === "redeem" || kind === "lock";
}

/** What it has had the reserve pay: by its accepted requests, or by the moves of a transfer that has ended. */
export function paidOut(operation: Pick<Line, "receipts"> | Operation): bigint {
  const paid =
    "kind" in operation && operation.kind === "transfer" && operation.status !== "pending"
      ? operation.moves
      : operation.receipts.flatMap(({ fact }) => fact.payout ?? []);
  return paid.reduce((sum, { amount }) => sum + amount, 0n);
}

/** What went to an account of the member's at the reserve, because it could not become new notes. */
export function cashedOut(operation: Operation): bigint {
  return operation.kind === "redeem" || operation.kind === "transfer" ? 0n : paidOut(operation);
}
