// Writing down an operation's next request.

import { randomBytes } from "@noble/hashes/utils.js";
import { INPUT_NOTES_MAX, SLOT_TAGS } from "../../limits.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { worth } from "../../protocol/notes.ts";
import { inputsDigest, notesIn, type Inputs } from "../../protocol/request.ts";
import { publicKey } from "../../protocol/signing.ts";
import type { AttestedDeposit, Payout } from "../../protocol/statements.ts";
import { fewest, including } from "../plan/change.ts";
import type { Context } from "../context.ts";
import { takeAfter, takeContested, takeOwn } from "./counters.ts";
import { placeOfPayment } from "./fixed-records.ts";
import { bodyOfPayment, memoOf, type Body } from "./pointers.ts";
import { isAllOrNothing, isPayment, paidOut, type Operation } from "../operation.ts";
import type { Outline, Place } from "./outputs.ts";
import { bySoundness } from "./overdrafts.ts";
import { outputsWithin } from "../plan/choose.ts";
import { Secrets } from "../seed.ts";
import { begin, newSalt, type Beginning, type Held, type Purse } from "../store/purse.ts";

/** With the words, this fixes every byte of a request. */
export interface Draft extends Place {
  /** It is random, so no other device makes this request, even with the same notes and counter. */
  salt: Hex;
  keyset: Hex;
  inputs: Inputs;
  denominations: number[];
  payout: Payout | null;
  /** Of a lock that pays a request: how many of its slot's tags have proved taken. */
  slotTurn?: number;
}

/** Writes down a redemption, a lock or a cheque, with its first request. */
export function beginPayment(context: Context, purse: Purse, fields: Beginning): Operation {
  const payment = begin(purse, fields);
  payment.draft = nextDraft(context, purse, payment);
  // The counters of its later parts are kept from other requests, which could be linked by them.
  let counter = payment.draft.counter!;
  for (let left = payment.notes.length; left > INPUT_NOTES_MAX; left -= INPUT_NOTES_MAX)
    counter = takeAfter(purse, counter);
  return payment;
}

/** A request for the deposit, or else for the operation's first notes and its padding. */
export function nextDraft(
  context: Context,
  purse: Purse,
  operation: Operation,
  deposit?: AttestedDeposit,
): Draft {
  const { keysets, noteFee } = context.mint;
  const [keyset, source] = [keysets.active, deposit ?? nextNotes(purse, operation)];
  const total = Array.isArray(source) ? worth(source) : source.fact.amount - noteFee;
  // The fee has risen past a deposit since it was made, so only an earlier keyset's fee leaves anything.
  if (total <= 0n)
    return payingOut(context, purse, operation, { keyset: keysets.cheapest, source });
  const owed = owedOf(operation, total);
  // Where change is free, a redemption shows nothing of what the wallet holds.
  const kept = operation.payout && noteFee === 0n ? [] : purse.notes;
  const feeLeft =
    operation.feeQuoted && operation.feeQuoted - operation.fee - (deposit ? noteFee : 0n);
  // A request that locks notes has no other outputs, since a restore could not tell which are which.
  const isLocking = operation.payee || operation.step === "signing";
  const cut = operation.isCut ? including(operation.amount, total, noteFee) : undefined;
  const wanted = isLocking ? fewest(operation.amount) : (cut ?? operation.wanted);
  const denominations = isAllOrNothing(operation)
    ? fewest(total, noteFee)
    : (wanted ?? outputsWithin(total - owed, noteFee, kept, feeLeft));
  // Notes that are too few to buy a new one can still be paid out, which costs no fee.
  const paid = denominations.length === 0 && operation.step !== "spending" && !cut ? total : owed;
  const recipe = { keyset, source, denominations, paid };
  return compose(context, operation, { ...recipe, ...distinction(context, purse, operation) });
}

/** The part of a redemption that follows the accepted one with this draft and id. */
export function nextPart(
  context: Context,
  purse: Purse,
  operation: Operation,
  last: Draft,
  id: Hex,
): Draft {
  const source = nextNotes(purse, operation);
  const paid = owedOf(operation, worth(source));
  return compose(context, operation, {
    counter: takeAfter(purse, last.counter!),
    salt: id.slice(0, last.salt.length),
    keyset: last.keyset,
    source,
    denominations: fewest(worth(source) - paid, context.mint.keysets.feeOf(last.keyset)),
    paid,
  });
}

/** The same under another tag. Every copy of the purse comes to the same one for a payment. */
export function retagged(
  context: Context,
  purse: Purse,
  operation: Operation,
  draft: Draft,
): Draft {
  const recipe = recipeOf(operation, draft);
  if (!isPayment(operation))
    return compose(context, operation, { ...recipe, ...distinction(context, purse, operation) });
  return withCounter(context, operation, draft, takeAfter(purse, draft.counter!));
}

/** The same lock under its slot's next tag, and at last under none. Its own tag stays. */
export function refiled(context: Context, operation: Operation, draft: Draft): Draft {
  const slotTurn = (draft.slotTurn ?? 0) + 1;
  return { ...compose(context, operation, { ...recipeOf(operation, draft), slotTurn }), slotTurn };
}

/** Signs for the second tag of a draft that has one. */
export function secondTagSecret(secrets: Secrets, { keyedToken }: Operation, draft: Draft): Hex {
  if (keyedToken) return secrets.returnTag(keyedToken);
  const { counter, fixed, slotTurn = 0 } = draft;
  return fixed?.lock ? Secrets.ofSlot(fixed.lock.payee).tag(slotTurn) : secrets.tag(counter!);
}

/** The same inputs, less any padding, for a payout to the member in place of new notes. */
export function cashingOut(
  context: Context,
  purse: Purse,
  operation: Operation,
  draft: Draft,
): Draft {
  return payingOut(context, purse, operation, recipeOf(operation, draft));
}

/** The operation's notes and padding that the draft names, in the draft's order. */
export function handedIn({ notes, padding = [] }: Operation, { inputs }: Draft): Held[] {
  const held = new Map([...notes, ...padding].map((note) => [note.serial, note]));
  return notesIn(inputs).flatMap(({ serial }) => held.get(serial) ?? []);
}

/** Whether the record is of the operation's draft, or of a payment's as a copy made it with another tag or keyset. */
export function isInFlight(context: Context, operation: Operation, record: Outline): boolean {
  const { draft } = operation;
  if (draft?.fixed || record.fixed)
    return (
      draft?.fixed?.tag === record.fixed?.tag && inputsDigest(draft!.inputs) === record.inputsDigest
    );
  const isSame = draft?.counter === record.counter && draft?.keyset === record.keyset;
  if (!draft || !(isSame || isPayment(operation))) return false;
  const { inputs, denominations } = withCounter(context, operation, draft, record.counter!);
  return (
    inputsDigest(inputs) === record.inputsDigest &&
    denominations.join() === record.denominations.join()
  );
}

interface Recipe extends Place, Pick<Draft, "salt" | "keyset" | "denominations" | "slotTurn"> {
  source: Held[] | AttestedDeposit;
  /** The payout's amount, or 0 for none. */
  paid: bigint;
}

function payingOut(
  context: Context,
  purse: Purse,
  operation: Operation,
  { keyset, source }: Pick<Recipe, "keyset" | "source">,
): Draft {
  const fee = context.mint.keysets.feeOf(keyset);
  const paid = Array.isArray(source) ? worth(source) : source.fact.amount - fee;
  const recipe = { keyset, source, denominations: [], paid };
  return compose(context, operation, { ...recipe, ...distinction(context, purse, operation) });
}

function compose(context: Context, operation: Operation, recipe: Recipe): Draft {
  const { counter, fixed, salt, keyset, paid } = recipe;
  const inputs = inputsOf(context, operation, recipe);
  const account = () =>
    operation.payout?.account ?? publicKey(context.secrets.payout(inputsDigest(inputs)));
  return {
    ...(fixed && { fixed }),
    ...(counter !== undefined && { counter }),
    salt,
    keyset,
    inputs,
    // Any other order could show which outputs are the payment and which the change.
    denominations: recipe.denominations.toSorted((a, b) => a - b),
    payout: paid > 0n ? { account: account(), amount: paid } : null,
  };
}

function inputsOf({ secrets }: Context, operation: Operation, recipe: Recipe): Inputs {
  const { source, salt, counter, slotTurn = 0 } = recipe;
  if (!Array.isArray(source)) return { kind: "deposit", value: source };
  // Any other order could show which are padding.
  const notes = source
    .map(({ keyset, denomination, serial, signature }) => ({
      keyset,
      denomination,
      serial,
      signature,
    }))
    .sort((a, b) => (a.serial < b.serial ? -1 : 1));
  const isCheque = operation.step === "signing";
  const fillsSlot = operation.kind === "lock" && slotTurn < SLOT_TAGS;
  if ((isCheque || fillsSlot) && operation.request && recipe.fixed) {
    // This gives the root to a payee that has lost all but its words.
    const { terms } = operation.request;
    const slot = Secrets.ofSlot(terms.payee);
    const memo = memoOf(slot, salt, { salt: terms.payee.salt, key: secrets.oneTimeKey(terms) });
    if (isCheque) return { kind: "withMemo", value: { notes, salt, memo } };
    const tag = publicKey(slot.tag(slotTurn));
    return { kind: "withSecondTag", value: { notes, salt, memo, tag } };
  }
  if (operation.keyedToken) {
    // The mint does not say who has spent a note, so only this tells other devices that the key may pay again.
    const tag = publicKey(secrets.returnTag(operation.keyedToken));
    const memo = memoOf(secrets, salt, bodyOfPayment(worth(source), tag));
    return { kind: "withSecondTag", value: { notes, salt, memo, tag } };
  }
  const body = bodyOf(secrets, operation, recipe);
  const filesNotice = operation.kind === "restore" || source.some(({ isShared }) => isShared);
  if (filesNotice && !body && counter !== undefined) {
    const mac = secrets.noticeMac(secrets.noticeId(counter));
    return { kind: "restoring", value: { notes, salt, mac } };
  }
  // A lock or a pointer must not stand out by having a memo.
  if (recipe.paid > 0n && !body) return { kind: "salted", value: { notes, salt } };
  const value = { notes, salt, memo: memoOf(secrets, salt, body) };
  if (!operation.claim) return { kind: "withMemo", value };
  return { kind: "withSecondTag", value: { ...value, tag: publicKey(secrets.tag(counter!)) } };
}

function bodyOf(secrets: Secrets, operation: Operation, { fixed }: Place): Body | undefined {
  const { claim, tokenId, payee, pointsTo } = operation;
  if (!claim) return fixed ? undefined : (payee ?? pointsTo);
  return { salt: secrets.stamp(claim.tag, tokenId!), key: claim.tag };
}

function recipeOf(operation: Operation, draft: Draft): Recipe {
  const { inputs, payout } = draft;
  const source = inputs.kind === "deposit" ? inputs.value : handedIn(operation, draft);
  return { ...draft, source, paid: payout?.amount ?? 0n };
}

/** Of all inputs, only a restore notice depends on the tag. */
function withCounter(context: Context, operation: Operation, draft: Draft, counter: number): Draft {
  if (draft.inputs.kind !== "restoring") return { ...draft, counter };
  return compose(context, operation, { ...recipeOf(operation, draft), counter });
}

/** What sets a new draft apart from every other request. */
function distinction(
  { secrets }: Context,
  purse: Purse,
  { kind, step, request, claim, padding, pointsTo }: Operation,
): Place & Pick<Draft, "salt"> {
  const nonce = pointsTo?.nonce ?? "";
  const salt = nonce + newSalt().slice(nonce.length);
  if (request && step !== "returning")
    return { fixed: placeOfPayment(secrets, request.terms), salt };
  const isContested = (kind === "receive" && !padding) || kind === "send" || kind === "restore";
  const counter = isContested ? takeContested(purse) : takeOwn(purse);
  if (claim) return { fixed: { tag: claim.tag, secret: claim.secret }, counter, salt };
  return {
    counter,
    salt: kind === "restore" ? secrets.restoreSalt(counter, randomBytes(2)) : salt,
  };
}

function nextNotes(purse: Purse, operation: Operation): Held[] {
  const { notes, padding = [], step } = operation;
  const areOneLot = step === "spending" || step === "signing" || isAllOrNothing(operation);
  const [first = []] = areOneLot ? [notes] : bySoundness(purse, notes);
  return [...first.slice(0, INPUT_NOTES_MAX), ...padding];
}

/** A redemption of several requests pays out each one's whole worth, until the last pays the rest. */
function owedOf(operation: Operation, total: bigint): bigint {
  const rest = operation.payout ? operation.amount - paidOut(operation) : 0n;
  return rest < total ? rest : total;
}
