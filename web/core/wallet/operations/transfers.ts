// Paying from the member's accounts at the reserve to any other, such as one for another mint.

import { Code, Problem } from "../../errors.ts";
import type { Transfer } from "../../net/reserve.ts";
import { random32, type Hex } from "../../protocol/borsh.ts";
import { accountsOf, holdingsLeft, makeTransfer, tooLittleAtReserve } from "./accounts.ts";
import { drawnFrom, transfersSince, type Holding } from "./accounts.ts";
import { enrolAgain } from "./bank.ts";
import type { Context } from "../context.ts";
import { moveTo, paidOut, type Operation } from "../operation.ts";
import { at, begin, figure, type Purse } from "../store/purse.ts";
import type { Consequence } from "./finish.ts";

export interface TransferPlan {
  amount: bigint;
  /** What the reserve takes on top. */
  reserveFee: bigint;
  /**
   * The write that begins it. That begins nothing if another call may have taken the money since the plan was made.
   * So the store puts the plans of all tabs in one order.
   */
  start: (purse: Purse) => Operation | undefined;
}

/** One transfer from each account that it needs, the fullest first. With no amount it takes all. */
export async function planTransfer(
  context: Context,
  purse: Purse,
  to: Hex,
  amount: bigint | undefined,
): Promise<TransferPlan> {
  const { reserve, secrets, mint } = context;
  if (to === mint.id) throw new Problem(Code.badPayout, "That is the mint's own account.");
  const { transferFee } = await reserve.terms();
  const accounts = accountsOf(secrets, purse).filter((it) => it !== to);
  const holdings = await holdingsLeft(reserve, purse, accounts, transferFee);
  const moves: Transfer[] = [];
  let sum = 0n;
  for (const { account, amount: held } of holdings.sort((a, b) => Number(b.amount - a.amount))) {
    const [most, wanted] = [held - transferFee, amount === undefined ? held : amount - sum];
    const moved = wanted < most ? wanted : most;
    if (moved <= 0n) break;
    moves.push({ from: account, to, amount: moved, claim: null, nonce: random32() });
    sum += moved;
  }
  if (sum < (amount ?? 1n)) throw tooLittleAtReserve();
  const start = (now: Purse) => {
    const all = [...transfersSince(now, purse), ...moves];
    const isOverdrawn = ({ account, amount: held }: Holding) =>
      drawnFrom(account, all, transferFee) > held;
    if (holdings.slice(0, moves.length).some(isOverdrawn)) return undefined;
    return begin(now, { kind: "transfer", ...at("transferring"), amount: sum, moves });
  };
  return { amount: sum, reserveFee: transferFee * BigInt(moves.length), start };
}

/** Each is safe to repeat. Another device may have taken an account's money since they were planned. */
export async function makeTransfers(context: Context, { moves }: Operation): Promise<Consequence> {
  for (const [made, move] of moves!.entries()) {
    const problem = await makeTransfer(context, move);
    if (problem)
      return (purse, it) => {
        it.moves = moves!.slice(0, made);
        moveTo(it, { status: "failed", problem });
        const message = `Only ${figure(purse, paidOut(it))} of it is paid. ${problem.message}`;
        if (made > 0) it.problem = { code: Code.partlyPaid, message };
      };
  }
  const markWaiting = await enrolAgain(context, moves![0]!.to);
  return (purse, it) => (markWaiting(purse), moveTo(it, { status: "done" }));
}
