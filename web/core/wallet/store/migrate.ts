// Opening what an earlier release has stored. No other file knows of the old forms.

import { Code, Problem } from "../../errors.ts";
import type { Hex } from "../../protocol/borsh.ts";
import type { Payee } from "../../protocol/locks.ts";
import { worth } from "../../protocol/notes.ts";
import { worthOf, type Inputs } from "../../protocol/request.ts";
import type { AttestedDeposit, Payout } from "../../protocol/statements.ts";
import { seriesOf, type Counters } from "../operations/counters.ts";
import type { Draft } from "../operations/draft.ts";
import { beginSearch, makeOffer, openRestore } from "../operations/offers.ts";
import { cashedOut, isSearch, mayBeDoneElsewhere, paidOut } from "../operation.ts";
import type { Line, Operation } from "../operation.ts";
import { operationsBetween, VERSION, type WholePurse } from "./past.ts";
import { without } from "../plan/choose.ts";
import { at, begin, newPurse } from "./purse.ts";
import type { Ownership } from "../ownership/state.ts";
import type { Held, Purse } from "./purse.ts";

/** A whole purse of any release, in a form that `split` takes. */
export function migrate(stored: object): WholePurse {
  if (!("version" in stored)) return fromUnversioned(stored as Unversioned);
  refuseNewer(stored as WholePurse);
  return stored as WholePurse;
}

export function refuseNewer({ version = 0 }: { version?: number }): void {
  if (version <= VERSION) return;
  throw new Problem(
    Code.newerVersion,
    "A newer version of the wallet has been used here. Close all its tabs, and open it again while online.",
  );
}

/**
 * Gives a purse what its release did not keep. The locks of version 2 had no name. Version 3 has its amendments
 * without their endorsements, and `follow` fetches those.
 */
export function upgrade(purse: Purse, version: number | undefined): void {
  // The next write stores the names of every operation that is fetched.
  if (version === 2) operationsBetween(purse, 0);
  freeOffer(purse);
  const flags: Partial<Flags> = purse as object;
  if (!purse.ownership) purse.isUpgraded = true;
  if (!purse.ownership && (flags.hasMetOther ?? showsOtherDevice(purse))) purse.mayLackLocks = true;
  if (!purse.ownership && (flags.takeover ? flags.takeover !== "done" : wasRestored(purse)))
    purse.mustListLocks = true;
  if (flags.doubt) {
    const { cause, ...rest } = flags.doubt;
    purse.ownership = { state: STATE_OF[cause], ...rest };
  }
  purse.ownership ??= { state: "sole" };
  for (const name of FLAGS) delete flags[name];
}

/** What stood for the ownership up to version 3, and what kept a request from being paid twice. */
const FLAGS = ["doubt", "hasMetOther", "takeover", "lateSalts"] as const;
type Flags = Record<(typeof FLAGS)[number], unknown> & {
  doubt: { id: Hex; cause: keyof typeof STATE_OF; serials?: Hex[] };
};
const STATE_OF = { migration: "unverified", refusal: "contested", restore: "overtaken" } as const;

/** In release c2d3a44, a restore that had made an offer held the wallet's own notes, and those that it had found. */
function freeOffer(purse: Purse): void {
  const restore = openRestore(purse);
  if (!restore) return;
  const { notes, search, known = 0n, payees = [] } = restore;
  const isAllOwn = worth(notes) <= known;
  if (search ? isAllOwn : restore.found) return;
  // An own note with none of these marks is of release 977a911, and the next search finds it.
  const isOwn = (it: Held) => isAllOwn || it.issuedTo !== undefined || it.isExposed || it.isShared;
  restore.notes = notes.filter(isOwn);
  makeOffer(purse, restore, without(notes, restore.notes), { payees, feeMax: undefined });
  if (search) beginSearch(purse, restore, search);
}

/** What `hasMetOther` would be, had the release kept it: whether there is a sign of one since the last restore. */
function showsOtherDevice(purse: Purse): boolean {
  if (openRestore(purse)?.found?.length) return true;
  const history = operationsBetween(purse, 0);
  let [start, isRestored] = [0, false];
  for (const it of history) {
    if (isSearch(it)) isRestored = hasTakenOver(it);
    // A search writes off spent notes before it begins to look for deposits.
    if (isRestored && (isSearch(it) || it.kind === "findDeposits")) start = it.number + 1;
  }
  const { operationsOvertaken } = purse.notices;
  return (
    (operationsOvertaken > 0 && operationsOvertaken >= start) ||
    history.slice(start).some(({ kind }) => kind === "overtaken")
  );
}

function wasRestored(purse: Purse): boolean {
  if (seriesOf(purse.nextCounter) === 0) return false;
  return operationsBetween(purse, 0).some((it) => isSearch(it) && hasTakenOver(it));
}

function hasTakenOver({ search, status, hasLapsed }: Operation): boolean {
  return !search && status !== "offered" && !hasLapsed;
}

/** What release 977a911 stored. Those before it lacked the optional fields, and had `isRestoring`. */
interface Unversioned
  extends Counters, Pick<WholePurse, "words" | "file" | "gateways" | "salt" | "seen"> {
  id?: Hex;
  isRestoring?: boolean;
  restoring?: { notes: Held[]; payees: Payee[] };
  isSeekingDeposits?: boolean;
  mayBeOvertaken?: boolean;
  /** Oldest first. */
  notes: (Held & { position?: bigint })[];
  operations: OldOperation[];
}

interface OldOperation extends Line {
  kind: keyof typeof FIRST_STEPS | "overtaken";
  status: "pending" | "unclaimed" | "done" | "takenBack" | "returned" | "failed";
  isBacklogged?: boolean;
  isExposed?: boolean;
  isUnchecked?: boolean;
  problem?: { code: number };
  token?: string;
  serials?: Hex[];
  seenSpent?: bigint;
  payout?: Payout;
  padding?: Held[];
  draft?: OldDraft;
}

interface OldDraft extends Pick<Draft, "keyset" | "denominations"> {
  counter: number;
  salt?: Hex;
  /** Either the deposit, or this many of the operation's first notes, with its padding. */
  inputs: AttestedDeposit | number;
  payout?: Payout;
}

function fromUnversioned(old: Unversioned): WholePurse {
  const { id = old.salt, words, file, gateways, salt, nextCounter, filedCounter, seen } = old;
  const operations = old.operations.map(operationOf);
  const purse: Purse = {
    ...newPurse(words, file, gateways),
    id,
    salt,
    nextCounter,
    filedCounter,
    isKeysetClosed: operations.some(
      (it) => it.problem?.code === Code.keysetClosed || cashedOut(it) > 0n,
    ),
    ownership: ownershipOf(old),
    isUpgraded: true,
    notes: old.notes.map(({ position: _position, ...note }) => note),
    operations,
  };
  if (showsOtherDevice(purse)) purse.mayLackLocks = true;
  // A restore that filed no notice may have taken what these requests bring.
  if (operations.some(({ draft }) => draft)) purse.notices.operationsOvertaken = operations.length;
  if (old.isSeekingDeposits)
    begin(purse, { kind: "findDeposits", ...at("searching"), amount: 0n, claimed: [] });
  if (old.restoring || old.isRestoring) {
    const { notes = [], payees = [] } = old.restoring ?? {};
    const [amount, search] = [worth(notes), { payees, feeMax: undefined }];
    begin(purse, { kind: "restore", ...at("searching"), amount, known: amount, notes, search });
  }
  const { past: _, unclaimedInPast: __, ...fields } = purse;
  return { ...fields, version: VERSION, seen };
}

/** A restore that found any of the notes found the oldest. One with no position may be of any age. */
function ownershipOf({ mayBeOvertaken, notes, salt }: Unversioned): Ownership {
  if (mayBeOvertaken) return { id: salt, state: "contested" };
  const oldest = notes.find(({ position }) => position !== undefined);
  const asked = notes.filter((it) => it === oldest || (it.position === undefined && !it.isExposed));
  return { id: salt, state: "unverified", serials: asked.map(({ serial }) => serial) };
}

function operationOf(old: OldOperation): Operation {
  const {
    isBacklogged,
    isExposed,
    isUnchecked: _,
    draft,
    token,
    serials,
    seenSpent,
    ...kept
  } = old;
  const changes = (): object => {
    const { kind, status, problem } = old;
    if (kind === "overtaken") return isExposed ? { kind: "gone" } : { isByRestore: false };
    if (status === "unclaimed") return { token, serials, seenSpent };
    if (status === "failed" && mayBeDoneElsewhere(old)) return { status: "unknown" };
    if (kind === "deposit" && problem?.code === Code.spent) return { status: "elsewhere" };
    if (status !== "pending") return {};
    return {
      step: kind === "deposit" && draft ? "claiming" : FIRST_STEPS[kind],
      delay: isBacklogged ? Code.payoutsBacklogged : undefined,
      draft: draft && draftOf(old, draft),
    };
  };
  return { ...kept, ...changes(), ...(old.kind === "lock" && { lacksMemo: true }) } as Operation;
}

const FIRST_STEPS = {
  faucet: "transferring",
  deposit: "transferring",
  send: "returning",
  lock: "spending",
  redeem: "spending",
  change: "spending",
  receive: "reissuing",
  receiveLocked: "reissuing",
  restore: "reissuing",
} satisfies Record<string, Operation["step"]>;

/** The mint may have accepted it, so not a byte of its request may change. */
function draftOf(operation: OldOperation, old: OldDraft): Draft {
  const { counter, keyset, denominations, salt = "00".repeat(16) } = old;
  const inputs = inputsOf(operation, old);
  const [rest, whole] = [operation.amount - paidOut(operation), worthOf(inputs)];
  const part = operation.payout && { ...operation.payout, amount: rest < whole ? rest : whole };
  return { counter, salt, keyset, inputs, denominations, payout: old.payout ?? part ?? null };
}

function inputsOf({ notes, padding = [] }: OldOperation, { inputs, salt }: OldDraft): Inputs {
  if (typeof inputs !== "number") return { kind: "deposit", value: inputs };
  const first = notes.slice(0, inputs);
  if (!salt) return { kind: "notes", value: first };
  const sorted = [...first, ...padding].sort((a, b) => (a.serial < b.serial ? -1 : 1));
  return { kind: "salted", value: { notes: sorted, salt } };
}
