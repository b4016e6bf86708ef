// Writing, checking and cashing a cheque. See "Cheques" in `docs/payments.md`.

import { inParts } from "../../crew.ts";
import { Code, Problem } from "../../errors.ts";
import { AMOUNT_MAX, PART_NOTES_MIN } from "../../limits.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { ChequeText } from "../../protocol/fixed-tags.ts";
import { keyed, shorten, worth } from "../../protocol/notes.ts";
import { findAll } from "../../protocol/pasted.ts";
import { ProofText, type Terms } from "../../protocol/payments.ts";
import { inputsDigest, requestId } from "../../protocol/request.ts";
import { fewest, price } from "../plan/change.ts";
import type { Context } from "../context.ts";
import { handedIn, type Draft } from "./draft.ts";
import { fail, someSpent } from "./endings.ts";
import { lockUnder, placeOfPayment, recordAfter } from "./fixed-records.ts";
import { followAny } from "./amendments.ts";
import { moveTo, type Operation } from "../operation.ts";
import { Outputs } from "./outputs.ts";
import { admit, at } from "../store/purse.ts";
import type { Consequence } from "./finish.ts";
import { lockedNotes, spendable } from "./tokens.ts";

/** A request that a payer has signed, with its id. */
export interface SignedDraft extends Draft {
  id: Hex;
  witnesses: Hex[];
}

/** Turns a payment's draft into the text that its shop gets. It needs no network. */
export async function signCheque(context: Context, payment: Operation): Promise<Consequence> {
  const draft = payment.draft!;
  const { inputs, keyset, fixed } = draft;
  const [held, id] = [handedIn(payment, draft), await idOf(context, draft)];
  const witnesses = await context.crew.run("signAll", held, id);
  const notes = held.map((note, i) => ({
    ...note,
    signature: shorten(note.signature),
    witness: witnesses[i]!,
  }));
  const { salt, memo } = inputs.value as { salt: Hex; memo: Hex };
  const token = ChequeText.format({
    ...fixed!.lock!,
    amount: payment.amount,
    keyset,
    salt,
    memo,
    notes,
  });
  const serials = notes.map(({ serial }) => serial);
  return (_, it) => moveTo(it, { status: "unclaimed", token, serials, isUndelivered: true });
}

/** The open payment whose cheque is in the text, if it is this wallet's. */
export async function ownCheque({ store }: Context, text: string): Promise<Operation | undefined> {
  const [cheque] = findAll(text, "hmcheque");
  if (!cheque) return undefined;
  return (await store.read()).operations.find(({ token }) => token === cheque);
}

/** Some notes of a cheque that is being taken back are spent. Only the ledger can say whether the shop has cashed it. */
export async function chequeSpent(
  context: Context,
  { request, cheque }: Operation,
  spent: Set<Hex>,
): Promise<Consequence> {
  const { tag, lock } = placeOfPayment(context.secrets, request!.terms);
  const record = await recordAfter(context, tag, spent);
  if (record?.inputsDigest !== cheque!.inputsDigest)
    return (purse, it) => {
      delete it.unanswered;
      someSpent(context, spent)(purse, it);
    };
  const { notes } = (await lockUnder(context, lock, tag, record, "evenIfClaimed"))!;
  const evidence = { kind: "locked", value: lockedNotes(notes!) } as const;
  return (_, it) => {
    it.proof = ProofText.format({ request: request!, evidence });
    it.notes = [];
    moveTo(it, { status: "done", unanswered: it.unanswered });
  };
}

/**
 * The shop's request for a cheque, or nothing if its keyset has never been active. It throws unless the guardians
 * would find it valid, since an invalid request never gets a final answer.
 */
export async function openCheque(
  context: Context,
  text: string,
  terms: Terms,
): Promise<SignedDraft | undefined> {
  const { mint, secrets, crew } = context;
  const { payee, root, amount, keyset, salt, memo, notes: signed } = ChequeText.parse(text);
  if (payee.federation !== mint.id) throw new Problem(Code.otherMint, "It is another mint's.");
  const isOwn = payee.key === terms.payee.key && payee.salt === terms.payee.salt;
  const areDistinct = new Set(signed.map(({ serial }) => serial)).size === signed.length;
  if (!isOwn || !areDistinct || amount < 1n || amount > AMOUNT_MAX) throw invalid();

  const { keysets } = mint;
  const isKnown = () => keysets.wasActive(keyset) && signed.every((it) => keysets.has(it.keyset));
  await followAny(context, isKnown);
  if (!keysets.wasActive(keyset)) return undefined;
  const surplus = worth(signed) - price(amount, keysets.feeOf(keyset));
  if (surplus < 0n || surplus > keysets.feeOf(keyset)) throw invalid();

  const signatures = await inParts(crew, keyed(mint, signed), PART_NOTES_MIN, (part) =>
    crew.run("verifyKeyed", part),
  );
  const notes = signed.map((it, i) => ({ ...it, signature: signatures[i]! }));
  const draft: Draft = {
    fixed: { tag: payee.key, secret: secrets.payee(payee.salt), lock: { payee, root } },
    salt,
    keyset,
    inputs: { kind: "withMemo", value: { notes, salt, memo } },
    denominations: fewest(amount),
    payout: null,
  };
  const id = await idOf(context, draft);
  if (!(await crew.run("areWitnessed", signed, id))) throw invalid();
  return { ...draft, id, witnesses: signed.map(({ witness }) => witness) };
}

/** Hands a cheque in. Its notes are then locked to the shop, and are reissued like a locked token's. */
export async function cashCheque(context: Context, draft: SignedDraft): Promise<Consequence> {
  const { gateways, secrets, mint, crew } = context;
  const { inputs, fixed, id } = draft;
  const outputs = await outputsOf(context, draft);
  const own = await crew.run("signAll", [{ secret: fixed!.secret! }], id);
  const request = { inputs, terms: outputs.summary.terms, witnesses: [...own, ...draft.witnesses] };
  const outcome = await gateways.submit(request, (signatures) => outputs.open(mint, signatures));
  return (purse, it) => {
    if ("receipt" in outcome)
      it.notes = admit(purse, spendable(secrets, fixed!.lock!.payee, outcome.notes));
    if (it.notes.length > 0) return moveTo(it, at("reissuing"));
    it.known = it.amount;
    if ("receipt" in outcome)
      fail(purse, it, Code.seenBefore, "This wallet has had this payment before.");
    else fail(purse, it, outcome.conflict, "The mint has refused this cheque, so it paid nothing.");
  };
}

async function idOf(context: Context, draft: Draft): Promise<Hex> {
  return requestId(context.mint.id, (await outputsOf(context, draft)).summary);
}

function outputsOf(context: Context, draft: Draft): Promise<Outputs> {
  return Outputs.of(context, { ...draft, inputsDigest: inputsDigest(draft.inputs) });
}

function invalid(): Problem {
  return new Problem(Code.senselessText, "That cheque is not valid for this request.");
}
