// Making the change that a payment needs, and the small notes that paying offline needs.

import { Code, ignoreSilence, Problem } from "../../errors.ts";
import { CHANGE_ROUNDS_MAX, INPUT_NOTES_MAX } from "../../limits.ts";
import type { Federation } from "../../protocol/federation.ts";
import { dropSpent } from "./check.ts";
import type { Context } from "../context.ts";
import type { Pointer } from "./pointers.ts";
import { afterChange, beginChange, changeFor, choose, mayBring, needsOf } from "./gather.ts";
import { noExactNotes, notEnough, shrinksPile, usable, type Need, type Purpose } from "./gather.ts";
import type { Operation } from "../operation.ts";
import { isOverdrawn } from "./overdrafts.ts";
import { checkOwnership } from "../ownership/notices.ts";
import { mayPay, meet } from "../ownership/state.ts";
import { nextNumber } from "../store/past.ts";
import { gather } from "../store/pile.ts";
import { toMove, toSweep, toTidy, type Plan } from "../plan/choose.ts";
import { balanceOf, withdraw, type Held, type Purse } from "../store/purse.ts";
import { files, preparedFrom } from "./prepared.ts";
import { checkAmount, feeFor } from "./quotes.ts";
import { FEE_CHANGED } from "./rotation.ts";
import type { Runner } from "./resume.ts";

export interface Payment {
  kind: Purpose;
  amount: bigint;
  /** Whether the mint has just answered. */
  isOnline: boolean;
  /** Ends it, when the member no longer waits. */
  signal: AbortSignal | undefined;
  /** All that the member has agreed to pay the mint for it. */
  feeMax: bigint | undefined;
  /** For the request that it pays. */
  pointsTo?: Pointer;
  /** Writes it down, with notes that have left the balance and meet this need. */
  begin(purse: Purse, notes: Held[], need: Need): Operation;
}

/** Error 724 for a payment that would now cost more than its `feeMax`. */
export class FeeGrown extends Problem {
  constructor() {
    super(Code.changeUnfinished, "The fee has grown meanwhile, so nothing was paid. Try again.");
  }
}

/** Begins the payment, after making change or merging notes if it must. If it throws, it has not begun. */
export async function pay(context: Context, runner: Runner, payment: Payment): Promise<Operation> {
  const { kind, amount, isOnline, pointsTo } = payment;
  // Until it is accepted, an earlier try's change has filed no pointer.
  const mayBePrepared = isOnline && context.mint.noteFee > 0n;
  if (mayBePrepared && pointsTo) await runner.finishAll((it) => files(it, pointsTo));
  const from = await context.store.look((purse) =>
    purse.operations.some((it) => it.status === "pending" && pointsTo && files(it, pointsTo))
      ? undefined
      : preparedFrom(purse, context.mint.noteFee, pointsTo),
  );
  const needs = async () => needsOf(kind, amount, await runner.read(), context, from);
  // The wallet may only just have learned of a higher fee.
  checkAmount(kind, amount, context.mint);
  if (isOnline && context.mint.noteFee === 0n && (await needs()).best.freshFrom !== undefined)
    await sweep(context, runner);
  const { best, least } = await needs();
  const [need, fee] = [isOnline ? best : least, context.mint.noteFee];
  if (isOnline && (need === least || from !== undefined)) await checkOldNotes(context, kind, need);
  runner.needs.add(need);
  try {
    return await withNotes(context, runner, payment, need, fee).finally(() =>
      runner.needs.delete(need),
    );
  } catch (error) {
    if (need === least || !(error instanceof Problem && NO_CHANGE.includes(error.code)))
      throw error;
    if (error.code !== Code.noExactNotes) await checkOldNotes(context, kind, least);
    return withNotes(context, runner, payment, least, fee);
  }
}

/** Moves notes into the active keyset, breaks those that stand in the way of paying offline, and merges spare ones. */
export async function tidy({ mint, gateways, store }: Context, runner: Runner): Promise<void> {
  while (await store.look((purse) => nextTidying(purse, mint))) {
    await gateways.ping();
    if (!(await reissue(runner, (purse) => nextTidying(purse, mint)))) return;
  }
}

/** Before a token is made of notes that cannot be reissued. If a copy has spent one, it may have spent any. */
async function checkOldNotes(context: Context, kind: Purpose, need: Need): Promise<void> {
  const { store, gateways, mint } = context;
  if (["lock", "answer", "redeem"].includes(kind) || store.isNeverCopied) return;
  const chosen = choose(usable(await store.readAll(), need, mint.noteFee), need) ?? [];
  const spent = await gateways.spent(chosen.map(({ serial }) => serial)).catch(ignoreSilence);
  if (spent?.size) await store.update((purse) => meet(purse, "refused"));
}

/** The stock for a large token brings more notes than its request hands in. */
async function sweep({ store, mint }: Context, runner: Runner): Promise<void> {
  const planOf = (purse: Purse) => toSweep(reissuable(purse, mint));
  if (await store.look(planOf)) await reissue(runner, planOf);
}

function nextTidying(purse: Purse, mint: Federation): Plan<Held> | undefined {
  const notes = reissuable(purse, mint);
  return toMove(notes, mint.keysets.active) ?? toTidy(notes);
}

/** The notes that the wallet may reissue unasked. It spends no fee on that. */
function reissuable(purse: Purse, mint: Federation): Held[] {
  if (mint.noteFee > 0n || purse.isKeysetClosed) return [];
  return gather(purse).notes.filter((note) => !isOverdrawn(purse, note));
}

async function reissue(
  runner: Runner,
  planOf: (purse: Purse) => Plan<Held> | undefined,
): Promise<boolean> {
  const change = await runner.update((purse) => {
    const plan = planOf(purse);
    return plan && beginChange(purse, plan);
  });
  return !!change && (await runner.finish(change)).status === "done";
}

const NO_CHANGE: number[] = [Code.keysetClosed, Code.notEnough, Code.noExactNotes];

async function withNotes(
  context: Context,
  runner: Runner,
  { kind, amount, signal, feeMax, pointsTo, begin }: Payment,
  need: Need,
  fee: bigint,
): Promise<Operation> {
  const chosenFrom = (purse: Purse) => {
    // What a payment needs, and what the member has agreed to, both follow from the fee.
    if (context.mint.noteFee !== fee) throw new Problem(Code.keysetRetired, FEE_CHANGED);
    return choose(usable(purse, need, fee), need);
  };
  // No part of a redemption is paid if a later one is bound to fail. The payouts link these notes anyway.
  const chosen = kind === "redeem" ? chosenFrom(await context.store.readAll()) : undefined;
  if (chosen && chosen.length > INPUT_NOTES_MAX) await dropSpent(context, chosen);
  const refuseDearer = (purse: Purse) => {
    if (feeMax === undefined || fee === 0n) return;
    if ((feeFor(amount, lacking(purse), usable(purse, need, fee), fee) ?? 0n) > feeMax - feePaid)
      throw new FeeGrown();
  };
  let [mayWait, feePaid, overdrafts] = [true, 0n, 0];
  let lacksPointer = !!need.needsPointer && !need.hasPointer;
  // Other payments' change is of no use to one that has yet to file its pointer.
  const lacking = (purse: Purse) =>
    lacksPointer ? { ...need, freshFrom: nextNumber(purse) } : need;
  for (let round = 0; round < CHANGE_ROUNDS_MAX; round++) {
    const operation = await runner.record((purse) => {
      signal?.throwIfAborted();
      gather(purse);
      const { spendable, pending, locked, unconfirmed } = balanceOf(purse);
      if (spendable + pending + locked + unconfirmed < need.amount) throw notEnough(purse);
      const notes = mayPay(purse) && !lacksPointer ? chosenFrom(purse) : undefined;
      if (notes) refuseDearer(purse);
      const begun = notes && begin(purse, withdraw(purse, notes), need);
      return begun && Object.assign(begun, feePaid > 0n && { changeFee: feePaid });
    });
    if (operation) return operation;

    // Fresh notes are wanted only when the mint has just answered.
    if (round > 0 || need.freshFrom === undefined)
      await runner
        .once("ping", () => context.gateways.ping())
        .catch(async () => {
          const purse = await context.store.readAll();
          if (!mayPay(purse)) throw new Problem(Code.noAnswer, MUST_CHECK);
          throw noExactNotes(purse, need, fee);
        });
    await checkOwnership(context);
    const isAwaited = mayBring(await runner.read(), need);
    const change = await runner.update((purse) => {
      signal?.throwIfAborted();
      gather(purse);
      const shouldWait = mayWait && purse.operations.some(isAwaited);
      const isCovered = chosenFrom(purse) && !lacksPointer;
      const canPoint = lacksPointer && afterChange(purse.notes, lacking(purse), fee);
      if ((shouldWait && !canPoint) || isCovered) return undefined;
      refuseDearer(purse);
      // Change for several payments costs more than this one's quote.
      const isCapped = feeMax !== undefined && fee > 0n;
      const begun = changeFor(purse, lacking(purse), fee, isCapped ? [] : [...runner.needs]);
      return Object.assign(begun, lacksPointer && { pointsTo });
    });
    if (!change) {
      mayWait &&= await runner.finishAll(isAwaited);
      // In a crowd each payment needs a change of its own, so it may wait for many.
      if (lacksPointer && round > 0) round--;
      continue;
    }
    const { status, problem, fee: paid } = await runner.finish(change).catch(() => change);
    feePaid += paid;
    if (status === "done" && shrinksPile(change.notes.length, change.wanted!.length)) round--;
    lacksPointer &&= status !== "done";
    // The next round drops what another device has spent, and pays a token from the rest.
    if (problem?.code === Code.spent && need.freshFrom !== undefined) continue;
    // Or it leaves out the keyset that may be overdrawn.
    if (problem?.code === Code.overdraft && ++overdrafts < context.mint.keysets.count) {
      const keysets = new Set(
        usable(await context.store.readAll(), need, fee).map((it) => it.keyset),
      );
      if (change.notes.some(({ keyset }) => !keysets.has(keyset))) continue;
    }
    if (problem) throw new Problem(problem.code, problem.message);
    if (status === "pending") break;
  }
  throw new Problem(
    Code.changeUnfinished,
    fee > 0n
      ? "The mint has not made change yet, so the payee has got nothing. Try again later. The fee for that change is charged once, and counts towards your next try."
      : "The mint has not made change yet, so nothing was paid. Try again later.",
  );
}

const MUST_CHECK =
  "Your 12 words have been used on another device, and the wallet must reach the mint to learn what is left. Nothing was paid.";
