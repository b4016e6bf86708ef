// How a pending operation moves on. This file is why no money is lost:
//
// - A step is written down before it is sent, and is sent unchanged until it has a signed answer.
// - An answer is recorded only if the operation is still as it was, so any tab may take any step.
// - Notes leave an operation only on a receipt or a final refusal.

import { inParts, type Crew } from "../crew.ts";
import { believe, Code } from "../errors.ts";
import { INPUT_NOTES_MAX, PART_NOTES_MIN } from "../limits.ts";
import type { Accepted, Gateways } from "../net/gateways.ts";
import type { Reserve, Transfer } from "../net/reserve.ts";
import type { Hex } from "../protocol/borsh.ts";
import type { Federation } from "../protocol/federation.ts";
import { worth } from "../protocol/notes.ts";
import { inputsDigest, requestId, type Inputs } from "../protocol/request.ts";
import type { AttestedDeposit, Deposit } from "../protocol/statements.ts";
import { fewest, outputsFor } from "./change.ts";
import { giveWay, markFiled, takeCounter } from "./counters.ts";
import { Outputs } from "./outputs.ts";
import { admit, type Draft, type Held, type Operation, type Purse } from "./purse.ts";
import type { Secrets } from "./secrets.ts";
import { update, type Store } from "./store.ts";
import { handOver } from "./tokens.ts";

export interface Context {
  store: Store;
  secrets: Secrets;
  mint: Federation;
  gateways: Gateways;
  reserve: Reserve;
  crew: Crew;
}

/** Takes one step, and returns the operation as it then is. Throws 721 if no answer comes. */
export async function step(context: Context, operation: Operation): Promise<Operation> {
  const record = await work(context, operation);
  return update(context.store, (purse) => {
    const current = purse.operations[operation.number]!;
    if (current.revision === operation.revision) {
      record(purse, current);
      current.revision++;
    }
    return current;
  });
}

export function depositOf(reserve: Reserve, transfer: Transfer): Deposit {
  return {
    transfer: reserve.transferId(transfer),
    amount: transfer.amount,
    claim: transfer.claim!,
  };
}

/** What to write down when a step has its answer. */
type Consequence = (purse: Purse, operation: Operation) => void;

async function work(context: Context, operation: Operation): Promise<Consequence> {
  if (operation.draft) return submit(context, operation, operation.draft);
  if (operation.transfer) return transfer(context, operation.transfer);
  return (purse, it) => draft(context.mint, purse, it, Math.min(it.notes.length, INPUT_NOTES_MAX));
}

async function transfer(
  { reserve, gateways, secrets, mint }: Context,
  transfer: Transfer,
): Promise<Consequence> {
  const problem = await reserve.transfer(transfer, secrets.account());
  if (problem) return (_, it) => Object.assign(it, { status: "failed", problem });
  if (!transfer.claim) return (_, it) => (it.status = "done");
  const attested = await gateways.attest(depositOf(reserve, transfer));
  return (purse, it) => draft(mint, purse, it, attested);
}

function draft(
  mint: Federation,
  purse: Purse,
  operation: Operation,
  inputs: AttestedDeposit | number,
) {
  const depositFee = typeof inputs === "number" ? 0n : mint.noteFee;
  const budget = available(operation, inputs) - depositFee;
  // A request that locks notes has no other outputs, since a restore could not rebuild them.
  const denominations = operation.payee
    ? fewest(operation.amount)
    : outputsFor(budget, mint.noteFee, purse.notes, operation.wanted);
  operation.draft = { counter: takeCounter(purse), keyset: mint.keyset, inputs, denominations };
}

async function submit(context: Context, operation: Operation, draft: Draft): Promise<Consequence> {
  const { gateways, secrets, mint, crew } = context;
  const notes = typeof draft.inputs === "number" ? operation.notes.slice(0, draft.inputs) : [];
  const inputs: Inputs =
    typeof draft.inputs === "number"
      ? { kind: "notes", value: notes }
      : { kind: "deposit", value: draft.inputs };
  const outline = {
    ...draft,
    inputsDigest: inputsDigest(inputs),
    payout: operation.payout ?? null,
  };
  const outputs = await Outputs.of(context, outline, operation.payee);
  const { summary } = outputs;

  const id = requestId(mint.id, summary);
  const claim = operation.transfer ? [{ secret: secrets.claim(operation.transfer.nonce) }] : [];
  const signers = [{ secret: secrets.tag(draft.counter) }, ...claim, ...notes];
  const witnesses = await inParts(crew, signers, PART_NOTES_MIN, (part) =>
    crew.run("signAll", part, id),
  );

  const request = { inputs, terms: summary.terms, witnesses };
  const outcome = await gateways.submit(request, (signatures) => outputs.open(mint, signatures));
  if ("receipt" in outcome) return accepted(mint, draft, notes.length, outcome);
  if (outcome.conflict === Code.tagUsed) return tagUsed(draft);
  if (operation.transfer) return claimedElsewhere;

  const spent = await gateways.spent(operation.notes.map(({ serial }) => serial));
  // The refusal may be ahead of the read. It will be given again.
  believe(spent.size > 0, "the spent note does not show yet");
  return someSpent(spent);
}

function accepted(
  mint: Federation,
  draft: Draft,
  spentCount: number,
  outcome: Accepted<Held[]>,
): Consequence {
  return (purse, operation) => {
    markFiled(purse, draft.counter);
    operation.fee += available(operation, draft.inputs) - worth(outcome.notes);
    operation.receipts.push(outcome.receipt);
    operation.notes.splice(0, spentCount);
    delete operation.draft;
    if (operation.payee)
      return Object.assign(operation, handOver(mint, outcome.notes, operation.payee));
    // A restore may have come upon these notes first, and then they are its to reissue.
    purse.notes.push(...admit(purse, outcome.notes));
    return conclude(operation);
  };
}

function tagUsed(draft: Draft): Consequence {
  return (purse, operation) => {
    giveWay(purse, draft.counter);
    operation.draft = { ...draft, counter: takeCounter(purse) };
  };
}

const claimedElsewhere: Consequence = (_, operation) => {
  delete operation.draft;
  fail(operation, "Another device with your 12 words has claimed this deposit.");
};

function someSpent(spent: Set<Hex>): Consequence {
  return (purse, operation) => {
    operation.lost += worth(operation.notes.filter(({ serial }) => spent.has(serial)));
    operation.notes = operation.notes.filter(({ serial }) => !spent.has(serial));
    delete operation.draft;
    if (!["change", "redeem", "lock"].includes(operation.kind)) return conclude(operation);
    purse.notes.push(...operation.notes.splice(0));
    fail(
      operation,
      "Another device with your 12 words has spent some of these notes. Restore this one.",
    );
  };
}

/** Ends an operation that has nothing left to hand in. */
function conclude(operation: Operation): void {
  if (operation.notes.length > 0) return;
  const gotAny = operation.receipts.length > 0;
  if (operation.kind === "send") operation.status = gotAny ? "takenBack" : "done";
  else if (gotAny) operation.status = "done";
  else fail(operation, "These notes were already spent.");
  delete operation.token;
}

function fail(operation: Operation, message: string): void {
  operation.status = "failed";
  operation.problem = { code: Code.spent, message };
}

/** What the inputs leave for new notes and fees. */
function available(operation: Operation, inputs: AttestedDeposit | number): bigint {
  const total =
    typeof inputs === "number" ? worth(operation.notes.slice(0, inputs)) : inputs.fact.amount;
  return total - (operation.payout?.amount ?? 0n);
}
