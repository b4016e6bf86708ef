// Paying from the member's accounts at the reserve to any other, such as one for another mint.

import { Code, Problem } from "../../errors.ts";
import type { Transfer } from "../../net/reserve.ts";
import { random32, type Hex } from "../../protocol/borsh.ts";
import { accountsOf, holdingsLeft, makeTransfer, tooLittleAtReserve } from "./accounts.ts";
import type { Context } from "../context.ts";
import { moveTo, type Operation } from "../operation.ts";
import { figure, type Purse } from "../store/purse.ts";
import type { Consequence } from "./finish.ts";

export interface TransferPlan {
  amount: bigint;
  /** What the reserve takes on top. */
  reserveFee: bigint;
  moves: Transfer[];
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
  return { amount: sum, reserveFee: transferFee * BigInt(moves.length), moves };
}

/** Each is safe to repeat. Another device may have taken an account's money since they were planned. */
export async function makeTransfers(context: Context, { moves }: Operation): Promise<Consequence> {
  let paid = 0n;
  for (const move of moves!) {
    const refusal = await makeTransfer(context, move);
    if (refusal)
      return (purse, it) => {
        const message = `Only ${figure(purse, paid)} of it is paid. ${refusal.message}`;
        moveTo(it, {
          status: "failed",
          problem: paid > 0n ? { code: Code.partlyPaid, message } : refusal,
        });
        it.moves = moves!.slice(0, moves!.indexOf(move));
      };
    paid += move.amount;
  }
  return (_, it) => moveTo(it, { status: "done" });
}
