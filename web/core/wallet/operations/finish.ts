// How a pending operation moves on. This file is why no money is lost:
//
// - A step is written down before it is sent, and is sent unchanged until it has a signed answer.
// - An answer is recorded only if the operation is still as it was, so any tab may take any step.
// - Notes leave an operation only on a receipt or a final refusal.
// - A payment's first request is written down with it, and each later one follows from the one before. So
//   every copy of the purse comes to the same requests, and finds those paid that another has made.

import { inParts } from "../../crew.ts";
import { believe, Code } from "../../errors.ts";
import { PART_NOTES_MIN } from "../../limits.ts";
import type { Accepted } from "../../net/gateways.ts";
import type { Refusal, Transfer } from "../../net/reserve.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { worth } from "../../protocol/notes.ts";
import { inputsDigest, requestId, worthOf, type Request } from "../../protocol/request.ts";
import { publicKey } from "../../protocol/signing.ts";
import { makeMoves, makeTransfer, rememberAccounts } from "./accounts.ts";
import { findPayment, proofOfLock } from "./pay.ts";
import { upTo } from "../plan/change.ts";
import { cashCheque, chequeSpent, signCheque } from "./cheques.ts";
import { prepareClaim } from "./tagged.ts";
import { meetClosedKeyset } from "./closed.ts";
import type { Context } from "../context.ts";
import { areScarce, isUnfiled, markFiled } from "./counters.ts";
import { handedIn, nextDraft, nextPart, refiled, retagged, type Draft } from "./draft.ts";
import { secondTagSecret } from "./draft.ts";
import { conclude, fail, someSpent } from "./endings.ts";
import { noticeLoss } from "../ownership/losses.ts";
import { release } from "./offers.ts";
import { followAny, followUntil } from "./amendments.ts";
import { isAllOrNothing, isPayment, moveTo, type Operation, type Pending } from "../operation.ts";
import { Outputs, tagSecretAt } from "./outputs.ts";
import { meet } from "../ownership/state.ts";
import { operationAt } from "../store/past.ts";
import { deliver } from "./payouts.ts";
import { coins, paddingWithin, without } from "../plan/choose.ts";
import { admit, at, inActiveKeyset, withdraw, writeOff } from "../store/purse.ts";
import type { Held, Purse } from "../store/purse.ts";
import { endReturned } from "./receive.ts";
import { findDeposits, findNotes } from "./restore.ts";
import { feeChanged, moveOn } from "./rotation.ts";
import { handOver } from "./tokens.ts";
import { makeTransfers } from "./transfers.ts";
import { meetVoidNotes } from "./void-notes.ts";

/** What to write down when a step has its answer. */
export type Consequence = (purse: Purse, operation: Operation) => void;

/**
 * Takes one step, and returns the write that records it, which returns the operation as it then is.
 * Throws error 721 or a `Delay` if it must wait.
 */
export async function step(context: Context, operation: Pending) {
  const record = meetVoidNotes(context.mint, operation) ?? (await work(context, operation));
  return (purse: Purse): Operation => {
    const current = operationAt(purse, operation.number);
    if (current.revision === operation.revision) {
      delete current.delay;
      record(purse, current);
      endReturned(purse, current);
      current.revision++;
    }
    return current;
  };
}

function work(context: Context, operation: Pending): Promise<Consequence> {
  switch (operation.step) {
    case "gathering":
      return gatherFunds(context, operation.moves!);
    case "transferring":
      return operation.transfer
        ? transfer(context, operation.transfer)
        : makeTransfers(context, operation);
    case "claiming":
      return submit(context, operation, operation.draft).catch(async (error: unknown) => {
        const consequence = await transferAgain(context, operation).catch(() => {});
        if (consequence) return consequence;
        throw error;
      });
    case "spending":
    case "reissuing":
    case "returning":
      return operation.draft
        ? submit(context, operation, operation.draft)
        : prepare(context, operation);
    case "signing":
      return signCheque(context, operation);
    case "cashing":
      return cashCheque(context, operation.draft);
    case "delivering":
      return deliver(context, operation);
    case "searching":
      return operation.kind === "restore"
        ? findNotes(context, operation.search)
        : findDeposits(context, operation.claimed);
  }
}

async function gatherFunds(context: Context, moves: Transfer[]): Promise<Consequence> {
  const problem = await makeMoves(context, moves);
  return (_, it) => moveTo(it, problem ? { status: "failed", problem } : at("transferring"));
}

async function transfer(context: Context, transfer: Transfer): Promise<Consequence> {
  const problem = await makeTransfer(context, transfer);
  if (problem) return refusedBy(problem);
  if (!transfer.claim) return (_, it) => moveTo(it, { status: "done" });
  const attested = await context.gateways.attest(context.reserve.depositOf(transfer));
  return (purse, it) =>
    moveTo(it, { ...at("claiming"), draft: nextDraft(context, purse, it, attested) });
}

/** A reserve that went back to a backup may have lost the transfer. If it now refuses it, the claim would wait for ever. */
async function transferAgain(context: Context, { transfer, draft }: Operation) {
  const { reserve, gateways, secrets } = context;
  const problem = await makeTransfer({ ...context, reserve: reserve.impatient }, transfer!);
  if (!problem) return undefined;
  const [record] = await gateways.records([publicKey(tagSecretAt(secrets, draft!))]);
  return record?.inputsDigest === inputsDigest(draft!.inputs) ? undefined : refusedBy(problem);
}

function refusedBy(problem: Refusal): Consequence {
  return (_, it) => {
    const refused = it.kind === "deposit" && { refused: { draft: it.draft } };
    moveTo(it, { status: "failed", problem, ...refused });
  };
}

async function prepare(context: Context, operation: Operation): Promise<Consequence> {
  const { store, gateways, mint } = context;
  if (operation.claim) return prepareClaim(context, operation);
  const isFirst = operation.receipts.length === 0;
  if (operation.kind === "receiveLocked" && isFirst && !isAllOrNothing(operation)) {
    // Padding that is set aside for a mint that does not answer could not pay offline.
    await gateways.ping();
    return (purse, it) => {
      it.padding = withdraw(
        purse,
        paddingWithin(it.notes, inActiveKeyset(purse, mint), mint.noteFee, it.feeQuoted),
      );
      it.draft = nextDraft(context, purse, it);
    };
  }
  if (["receive", "send"].includes(operation.kind) && areScarce(await store.read())) {
    const spent = await gateways.spent(operation.notes.map(({ serial }) => serial));
    if (spent.size > 0) return notesSpent(context, operation, spent);
  }
  return (purse, it) => {
    if (it.wanted && !buysJust(it.notes, it.wanted, mint.noteFee)) feeChanged(context)(purse, it);
    else it.draft = nextDraft(context, purse, it);
  };
}

/** Change may have been planned at another fee. A request that does not balance would never get a final answer. */
function buysJust(notes: Held[], wanted: number[], fee: bigint): boolean {
  const left = worth(notes) - worth(coins(wanted)) - fee * BigInt(wanted.length);
  return left >= 0n && left <= fee;
}

async function submit(context: Context, operation: Operation, draft: Draft): Promise<Consequence> {
  const { gateways, secrets, mint, crew } = context;
  // No draft is stored without its keyset, so a signed restart has lost this one.
  if (!mint.keysets.has(draft.keyset)) return moveOn(context, draft);
  const { inputs } = draft;
  const notes = handedIn(operation, draft);
  const outline = { ...draft, inputsDigest: inputsDigest(inputs) };
  const outputs = await Outputs.of(context, outline, operation.payee);
  const { summary } = outputs;

  const id = requestId(mint.id, summary);
  const claim = operation.transfer ? [{ secret: secrets.claim(operation.transfer.nonce) }] : [];
  const second =
    inputs.kind === "withSecondTag" ? [{ secret: secondTagSecret(secrets, operation, draft) }] : [];
  const signers = [{ secret: tagSecretAt(secrets, draft) }, ...claim, ...notes, ...second];
  const witnesses = await inParts(crew, signers, PART_NOTES_MIN, (part) =>
    crew.run("signAll", part, id),
  );

  const request = { inputs, terms: summary.terms, witnesses };
  const outcome = await gateways.submit(request, (signatures) => outputs.open(mint, signatures));
  if ("receipt" in outcome) return accepted(context, draft, request, outcome);
  return meetRefusal(context, operation, summary.terms.tag, outcome.conflict);
}

async function meetRefusal(
  context: Context,
  operation: Operation,
  tag: Hex,
  conflict: number,
): Promise<Consequence> {
  const [{ gateways }, draft] = [context, operation.draft!];
  const isOfKeyset = conflict !== Code.tagUsed && conflict !== Code.spent;
  if (isOfKeyset) return keysetRefused(context, draft, conflict);
  if (conflict === Code.tagUsed) return tagUsed(context, operation, draft, tag);
  if (operation.transfer) return claimedElsewhere;

  const all = [...operation.notes, ...(operation.padding ?? [])];
  const spent = await gateways.spent(all.map(({ serial }) => serial));
  // The refusal may be ahead of the read. It will be given again.
  const gone = handedIn(operation, draft).find(({ serial }) => spent.has(serial));
  believe(gone, "the spent note does not show yet");
  // A copy may have made this very payment under a later tag, but only if this one was taken first.
  if (isPayment(operation) && !(await gateways.isFreeAfter(gone.serial, tag)))
    return tagUsed(context, operation, draft, tag);
  return operation.claim ? startOver : notesSpent(context, operation, spent);
}

/** The step before the request reads the claim's tag again. */
const startOver: Consequence = (_, operation) => delete operation.draft;

async function notesSpent(
  context: Context,
  operation: Operation,
  spent: Set<Hex>,
): Promise<Consequence> {
  if (operation.cheque) return chequeSpent(context, operation, spent);
  return operation.padding?.length ? paddedSpent(context, spent) : someSpent(context, spent);
}

function accepted(
  context: Context,
  draft: Draft,
  request: Request,
  outcome: Accepted<Held[]>,
): Consequence {
  const [{ mint, secrets }, { inputs, payout, counter }] = [context, draft];
  const { receipt } = outcome;
  return (purse, operation) => {
    const { isCut, amount } = operation;
    const notes = isCut ? upTo(outcome.notes, amount) : outcome.notes;
    admit(purse, without(outcome.notes, notes));
    noticeLoss(purse, receipt.fact.position);
    if (counter !== undefined) markFiled(purse, counter);
    if (inputs.kind === "restoring") purse.notices.own.push(secrets.noticeId(counter!));
    rememberAccounts(secrets, purse, [{ payout, inputsDigest: inputsDigest(inputs) }]);
    operation.fee += (isCut ? amount : worthOf(inputs)) - worth(notes) - (payout?.amount ?? 0n);
    operation.receipts.push(receipt);
    if (operation.kind === "redeem") (operation.unpaid ??= {})[receipt.fact.id] = request;
    const spent = new Set(handedIn(operation, draft));
    operation.notes = operation.notes.filter((note) => !spent.has(note));
    delete operation.padding;
    delete operation.claim;
    delete operation.draft;
    if (operation.payee) {
      const unclaimed = handOver(mint, notes, operation.payee);
      if (operation.request) operation.proof = proofOfLock(operation.request, unclaimed.token);
      return moveTo(operation, unclaimed);
    }
    const issued = notes.map((note) => ({ ...note, issuedTo: operation.number }));
    const admitted = admit(purse, issued);
    release(context.mint, purse, operation, admitted);
    // A copy had this answer first, and paid with the others. This wallet has since received that token.
    writeOff(purse, without(issued, admitted));
    if (operation.kind === "redeem" && operation.notes.length > 0)
      operation.draft = nextPart(context, purse, operation, draft, receipt.fact.id);
    return conclude(purse, operation);
  };
}

async function keysetRefused(context: Context, draft: Draft, code: number): Promise<Consequence> {
  const isReplaced = () => context.mint.keysets.after(draft.keyset) !== undefined;
  if (code === Code.keysetRetired) await followUntil(context, isReplaced);
  if (code === Code.keysetClosed) await followAny(context, isReplaced);
  // Until the write, another tab may yet learn of a later keyset.
  return (purse, operation) => {
    if (code !== Code.overdraft && isReplaced()) moveOn(context, draft)(purse, operation);
    else meetClosedKeyset(context, draft, code)(purse, operation);
  };
}

/** A copy may have made this very payment in another keyset. Asking there then brings its answer. */
async function tagUsed(
  context: Context,
  operation: Operation,
  draft: Draft,
  tag: Hex,
): Promise<Consequence> {
  if (draft.inputs.kind === "withSecondTag" && isPayment(operation)) {
    const [own, slot] = await context.gateways.records([tag, draft.inputs.value.tag]);
    if (slot && !own) return (_, it) => (it.draft = refiled(context, it, draft));
  } else if (draft.inputs.kind === "withSecondTag" && draft.fixed) {
    const [second] = await context.gateways.records([draft.inputs.value.tag]);
    return (purse, it) => {
      if (second) meetUsedCounter(purse, it, draft.counter!);
      startOver(purse, it);
    };
  }
  if (!isPayment(operation) && !draft.fixed) return retag(context, draft);
  const record = await context.gateways.recordOf(tag);
  const { keyset, inputsDigest: filed } = record;
  if (filed === inputsDigest(draft.inputs) && keyset !== draft.keyset) {
    await followUntil(context, () => context.mint.keysets.has(keyset));
    return (_, it) => (it.draft = { ...draft, keyset });
  }
  if (!draft.fixed) return retag(context, draft);

  const list = await findPayment(context, operation.request!, record);
  const spent = await context.gateways.spent(operation.notes.map(({ serial }) => serial));
  return (purse, it) => {
    const gone = it.notes.filter(({ serial }) => spent.has(serial));
    if (gone.length > 0) meet(purse, "refused");
    writeOff(purse, gone, it.number < purse.notices.operationsOvertaken);
    release(context.mint, purse, it, without(it.notes.splice(0), gone));
    fail(purse, it, Code.alreadyPaid, PAID_ELSEWHERE);
    list(purse);
  };
}

const PAID_ELSEWHERE =
  "Another device with your 12 words has paid this request already, so this one has paid nothing.";

function retag(context: Context, draft: Draft): Consequence {
  return (purse, operation) => {
    meetUsedCounter(purse, operation, draft.counter!);
    operation.draft = retagged(context, purse, operation, draft);
  };
}

function meetUsedCounter(purse: Purse, operation: Operation, counter: number): void {
  // No other request of this wallet has had the tag, so a copy has been at work.
  const hasRival = purse.operations.some((it) => it !== operation && it.draft?.counter === counter);
  if (isUnfiled(purse, counter) && !hasRival) {
    meet(purse, "refused");
    if (purse.isUpgraded) purse.mayLackLocks = true;
  }
  markFiled(purse, counter);
}

const claimedElsewhere: Consequence = (_, operation) => {
  const message =
    "The deposit was made, and the money is on another device with your 12 words. Do not deposit it again.";
  moveTo(operation, { status: "elsewhere", problem: { code: Code.spent, message } });
};

/** If another device has spent this padding, it has probably spent the next too, so none is added. */
function paddedSpent(context: Context, spent: Set<Hex>): Consequence {
  return (purse, operation) => {
    release(
      context.mint,
      purse,
      operation,
      operation.padding!.filter(({ serial }) => !spent.has(serial)),
    );
    const gone = operation.padding!.filter(({ serial }) => spent.has(serial));
    writeOff(purse, gone);
    if (gone.length > 0) meet(purse, "refused");
    delete operation.padding;
    someSpent(context, spent)(purse, operation);
    if (operation.status === "pending") operation.draft = nextDraft(context, purse, operation);
  };
}
