// Making the change that a payment needs, and the small notes that paying offline needs.

import { Code, ignoreSilence, Problem } from "../errors.ts";
import { CHANGE_ROUNDS_MAX, INPUT_NOTES_MAX } from "../limits.ts";
import type { Federation } from "../protocol/federation.ts";
import { dropSpent } from "./checks.ts";
import type { Context } from "./context.ts";
import { beginChange, changeFor, choose, mayBring, needsOf } from "./needs.ts";
<<<<<<< HEAD
import { noExactNotes, notEnough, type Need, type Purpose } from "./needs.ts";
||||||| c2d3a44c
import { noExactNotes, notEnough, type Need, type PaymentKind } from "./needs.ts";
=======
import { noExactNotes, notEnough, usable, type Need, type PaymentKind } from "./needs.ts";
>>>>>>> refused
import type { Operation } from "./operation.ts";
import { isOverdrawn } from "./overdrafts.ts";
import { settleDoubt } from "./overtaken.ts";
import { gather } from "./pile.ts";
<<<<<<< HEAD
import { toSweep, toTidy } from "./plan.ts";
import { balanceOf, raiseDoubt, withdraw, type Held, type Purse } from "./purse.ts";
import { quoteNeed } from "./quotes.ts";
||||||| c2d3a44c
import { toTidy } from "./plan.ts";
import { balanceOf, withdraw, type Held, type Purse } from "./purse.ts";
=======
import { toMove, toTidy, type Plan } from "./plan.ts";
import { balanceOf, withdraw, type Held, type Purse } from "./purse.ts";
import { checkAmount } from "./quotes.ts";
import { FEE_CHANGED } from "./rotation.ts";
>>>>>>> refused
import type { Runner } from "./runner.ts";

export interface Payment {
  kind: Purpose;
  amount: bigint;
  /** Whether the mint has just answered. */
  isOnline: boolean;
  /** Ends it, when the member no longer waits. */
  signal: AbortSignal | undefined;
  /** All that the member has agreed to pay the mint for it. */
  feeMax: bigint | undefined;
  /** What must be known before it is written down. It is asked again after any change. */
  learn?(): Promise<void>;
  /** Writes it down, with notes that have left the balance. */
  begin(purse: Purse, notes: Held[]): Operation;
}

/** Error 724 for a payment that would now cost more than its `feeMax`. */
export class FeeGrown extends Problem {
  constructor() {
    super(Code.changeUnfinished, "The fee has grown meanwhile, so nothing was paid. Try again.");
  }
}

/** Begins the payment, after making change or merging notes if it must. If it throws, it has not begun. */
export async function pay(context: Context, runner: Runner, payment: Payment): Promise<Operation> {
  const { kind, amount, isOnline } = payment;
<<<<<<< HEAD
  const needs = async () => needsOf(kind, amount, await runner.read(), context);
  if (isOnline && context.mint.noteFee === 0n && (await needs()).best.freshFrom !== undefined)
    await sweep(context, runner);
  const { best, least } = await needs();
  const need = isOnline ? best : least;
  if (isOnline && need === least) await checkOldNotes(context, kind, least);
  return withNotes(context, runner, payment, need).catch(async (error: unknown) => {
||||||| c2d3a44c
  const { best, least } = needsOf(kind, amount, await runner.read(), context);
  const need = isOnline ? best : least;
  return withNotes(context, runner, payment, need).catch((error: unknown) => {
=======
  const { best, least } = needsOf(kind, amount, await runner.read(), context);
  const [need, fee] = [isOnline ? best : least, context.mint.noteFee];
  // The wallet may only just have learned of a higher fee.
  checkAmount(kind, amount, context.mint);
  runner.needs.add(need);
  try {
    return await withNotes(context, runner, payment, need, fee);
  } catch (error) {
>>>>>>> refused
    if (need === least || !(error instanceof Problem && NO_CHANGE.includes(error.code)))
      throw error;
<<<<<<< HEAD
    if (error.code !== Code.noExactNotes) await checkOldNotes(context, kind, least);
    return withNotes(context, runner, payment, least);
  });
||||||| c2d3a44c
    return withNotes(context, runner, payment, least);
  });
=======
  } finally {
    runner.needs.delete(need);
  }
  return withNotes(context, runner, payment, least, fee);
>>>>>>> refused
}

/** Moves notes into the active keyset, breaks those that stand in the way of paying offline, and merges spare ones. */
export async function tidy({ mint, gateways, store }: Context, runner: Runner): Promise<void> {
  while (await store.look((purse) => nextTidying(purse, mint))) {
    await gateways.ping();
<<<<<<< HEAD
    if (!(await reissue(runner, toTidy))) return;
||||||| c2d3a44c
    const change = await runner.update((purse) => {
      const plan = toTidy(gather(purse).notes);
      return plan && beginChange(purse, plan);
    });
    if (!change || (await runner.finish(change)).status !== "done") return;
=======
    const change = await runner.update((purse) => {
      const plan = nextTidying(purse, mint);
      return plan && beginChange(purse, plan);
    });
    if (!change || (await runner.finish(change)).status !== "done") return;
>>>>>>> refused
  }
}

<<<<<<< HEAD
/** Before a token is made of notes that cannot be reissued. If a copy has spent one, it may have spent any. */
async function checkOldNotes(context: Context, kind: Purpose, need: Need): Promise<void> {
  const { store, gateways } = context;
  if (kind === "lock" || kind === "redeem" || store.isNeverCopied) return;
  const chosen = choose((await store.readAll()).notes, need) ?? [];
  const spent = await gateways.spent(chosen.map(({ serial }) => serial)).catch(ignoreSilence);
  if (spent?.size) await store.update((purse) => raiseDoubt(purse, "refusal"));
}

/** The stock for a large token brings more notes than its request hands in. */
async function sweep({ store }: Context, runner: Runner): Promise<void> {
  if (!toSweep((await store.readAll()).notes)) return;
  await reissue(runner, toSweep);
}

async function reissue(runner: Runner, planOf: typeof toTidy<Held>): Promise<boolean> {
  const change = await runner.update((purse) => {
    const plan = planOf(gather(purse).notes);
    return plan && beginChange(purse, plan);
  });
  return !!change && (await runner.finish(change)).status === "done";
||||||| c2d3a44c
=======
function nextTidying(purse: Purse, mint: Federation): Plan<Held> | undefined {
  // Where notes cost a fee, the wallet does not spend it unasked.
  if (mint.noteFee > 0n || purse.isKeysetClosed) return undefined;
  const notes = gather(purse).notes.filter((note) => !isOverdrawn(purse, note));
  return toMove(notes, mint.keysets.active) ?? toTidy(notes);
>>>>>>> refused
}

const NO_CHANGE: number[] = [Code.keysetClosed, Code.notEnough, Code.noExactNotes];

async function withNotes(
  context: Context,
  runner: Runner,
  { kind, amount, signal, feeMax, learn, begin }: Payment,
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
<<<<<<< HEAD
  const { noteFee } = context.mint;
  const refuseDearer = ({ notes }: Purse) => {
    if (feeMax === undefined || noteFee === 0n) return;
    if ((quoteNeed(amount, need, notes, noteFee)?.fee ?? 0n) > feeMax - feePaid)
      throw new FeeGrown();
  };
  let [mayWait, feePaid] = [true, 0n];
||||||| c2d3a44c
  let mayWait = true;
=======
  let [mayWait, overdrafts] = [true, 0];
>>>>>>> refused
  for (let round = 0; round < CHANGE_ROUNDS_MAX; round++) {
    await learn?.();
    const operation = await runner.record((purse) => {
      signal?.throwIfAborted();
      gather(purse);
      const { spendable, pending, locked, unconfirmed } = balanceOf(purse);
      if (spendable + pending + locked + unconfirmed < need.amount) throw notEnough(purse);
<<<<<<< HEAD
      const notes = mayBeSpent(purse) ? undefined : choose(purse.notes, need);
      if (notes) refuseDearer(purse);
||||||| c2d3a44c
      const notes = mayBeSpent(purse) ? undefined : choose(purse.notes, need);
=======
      const notes = mayBeSpent(purse) ? undefined : chosenFrom(purse);
>>>>>>> refused
      return notes && begin(purse, withdraw(purse, notes));
    });
    if (operation) return operation;

    // Fresh notes are wanted only when the mint has just answered.
    if (round > 0 || need.freshFrom === undefined)
      await runner
        .once("ping", () => context.gateways.ping())
        .catch(async () => {
          const purse = await context.store.readAll();
          if (mayBeSpent(purse)) throw new Problem(Code.noAnswer, MUST_CHECK);
          throw noExactNotes(purse, need, fee);
        });
    await settleDoubt(context);
    const isAwaited = mayBring(await runner.read(), need);
    const change = await runner.update((purse) => {
      signal?.throwIfAborted();
      gather(purse);
      const shouldWait = mayWait && purse.operations.some(isAwaited);
<<<<<<< HEAD
      if (shouldWait || choose(purse.notes, need)) return undefined;
      refuseDearer(purse);
      return changeFor(purse, need, noteFee);
||||||| c2d3a44c
      return shouldWait || choose(purse.notes, need)
        ? undefined
        : changeFor(purse, need, context.mint.noteFee);
=======
      return shouldWait || chosenFrom(purse)
        ? undefined
        : changeFor(purse, need, fee, [...runner.needs]);
>>>>>>> refused
    });
    if (!change) {
      mayWait &&= await runner.finishAll(isAwaited);
      continue;
    }
    const { status, problem, fee } = await runner.finish(change).catch(() => change);
    feePaid += fee;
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
    "The mint has not made change yet, so nothing was paid. Try again later.",
  );
}

/** Whether the wallet has seen another device at work, and does not know yet what is left. */
function mayBeSpent({ doubt }: Purse): boolean {
  return doubt !== undefined && doubt.cause !== "migration";
}

const MUST_CHECK =
  "Your 12 words have been used on another device, and the wallet must reach the mint to learn what is left. Nothing was paid.";
