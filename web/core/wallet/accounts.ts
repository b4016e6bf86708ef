// The member's accounts. See "Accounts at the reserve" in `docs/wallet.md`.

import { Code, Problem } from "../errors.ts";
import { REFUSALS, type Refusal, type Reserve, type Transfer } from "../net/reserve.ts";
import { random32, type Hex } from "../protocol/borsh.ts";
import { publicKey } from "../protocol/signing.ts";
import { AccountText } from "../protocol/text.ts";
import { amendedFor, type Context } from "./context.ts";
import type { Operation } from "./operation.ts";
import type { Outline } from "./outputs.ts";
import { nextNumber, operationsBetween } from "./past.ts";
import { at, begin, type Purse } from "./purse.ts";
import { quoteDeposit } from "./quotes.ts";
import type { Secrets } from "./secrets.ts";

/** The wallet's calls give the account in its text form. */
export interface Holding {
  account: string;
  amount: bigint;
}

/** How a deposit is paid for. */
export interface Funding {
  /** The account that makes the deposit. */
  from: Hex;
  /** What is left there afterwards. */
  spare: bigint;
  /** What is first moved there from the others. */
  moves: Holding[];
  /** What the reserve takes for one transfer. */
  fee: bigint;
  /** What it takes for all of them. */
  fees: bigint;
}

/** Keeps the account of an accepted request's payout, if it is one of the member's own. */
export function rememberAccount(
  secrets: Secrets,
  { accounts }: Purse,
  { payout, inputsDigest }: Pick<Outline, "payout" | "inputsDigest">,
): void {
  if (!payout || accounts.some(({ account }) => account === payout.account)) return;
  if (payout.account === publicKey(secrets.payout(inputsDigest)))
    accounts.push({ account: payout.account, inputsDigest });
}

/** The standing account, and then the payout accounts. */
export function accountsOf(secrets: Secrets, { accounts }: Purse): Hex[] {
  return [publicKey(secrets.account()), ...accounts.map(({ account }) => account)];
}

/** Asks the reserve what each holds, in the same order. */
export async function holdingsOf({ secrets, reserve }: Context, purse: Purse): Promise<Holding[]> {
  const accounts = accountsOf(secrets, purse);
  const amounts = await reserve.balances(accounts);
  return accounts.map((it, i) => ({ account: AccountText.format(it), amount: amounts[i]! }));
}

/** Signs with the key of the account that it is from. Returns why it is refused, if it is. */
export async function makeTransfer(context: Context, transfer: Transfer): Promise<Refusal | null> {
  const { store, secrets, reserve } = context;
  const own = (await store.read()).accounts.find((it) => it.account === transfer.from);
  return reserve.transfer(transfer, own ? secrets.payout(own.inputsDigest) : secrets.account());
}

/** Asks the reserve. There is none if the accounts hold too little. */
export async function fundingFor(
  { secrets, reserve, mint }: Context,
  purse: Purse,
  amount: bigint,
): Promise<Funding | undefined> {
  if (amendedFor(mint, purse).windDown) throw new Problem(Code.windingDown, REFUSALS.winding_down);
  const accounts = accountsOf(secrets, purse);
  const { transferFee } = await reserve.terms();
  const waiting = purse.operations.filter(({ step }) => step === "transferring");
  const holdings = (some: Hex[]) => leftAfter(reserve, waiting, some, transferFee);
  const [standing] = await holdings(accounts.slice(0, 1));
  // Asking about the others shows the reserve that they belong together.
  const others = standing!.amount < amount + transferFee ? await holdings(accounts.slice(1)) : [];
  return planFunding(standing!, others, amount, transferFee);
}

/** What the accounts will hold once the transfers of these operations are made, as some may be already. */
async function leftAfter(
  reserve: Reserve,
  operations: Operation[],
  accounts: Hex[],
  fee: bigint,
): Promise<Holding[]> {
  const unmadeOf = async (some: Operation[]) => {
    const payers = accounts.filter((it) => some.some(({ transfer }) => transfer!.from === it));
    if (payers.length === 0) return some;
    const made = new Set((await reserve.transfersFrom(payers)).map(({ nonce }) => nonce));
    return some.filter(({ transfer }) => !made.has(transfer!.nonce));
  };
  for (let before = await unmadeOf(operations); ;) {
    const amounts = await reserve.balances(accounts);
    const after = await unmadeOf(before);
    // A transfer that was made meanwhile may or may not be in the balances.
    if (after.length === before.length)
      return accounts.map((account, i) => ({
        account,
        amount: amounts[i]! - drawnFrom(account, after, fee),
      }));
    before = after;
  }
}

/** What the deposits among these operations take from the account. */
function drawnFrom(account: Hex, operations: Operation[], fee: bigint): bigint {
  return operations
    .filter(({ transfer, status }) => transfer?.from === account && status !== "failed")
    .reduce((sum, { amount }) => sum + amount + fee, 0n);
}

/**
 * Brings the money into one account, and returns the write that begins its deposit. That begins nothing if
 * another deposit may have taken the money meanwhile. If one takes it before a move, it plans again, unless
 * that very move was `refused` before.
 */
export async function prepareDeposit(
  context: Context,
  amount: bigint,
  signal: AbortSignal | undefined,
  refused: Holding[] = [],
): Promise<(purse: Purse) => Operation | undefined> {
  const { store, secrets, mint } = context;
  const before = await store.read();
  const funding = await fundingFor(context, before, amount);
  const from = funding?.from ?? publicKey(secrets.account());
  // The moves are no operation, since the money stays the member's whatever becomes of them.
  for (const part of funding?.moves ?? []) {
    signal?.throwIfAborted();
    const move = {
      from: part.account,
      to: from,
      amount: part.amount,
      claim: null,
      nonce: random32(),
    };
    const refusal = await makeTransfer(context, move);
    if (!refusal) continue;
    const isRepeat = refused.some((it) => it.account === part.account && it.amount === part.amount);
    if (refusal.code !== Code.insufficientFunds || isRepeat)
      throw new Problem(refusal.code, refusal.message);
    return prepareDeposit(context, amount, signal, [...refused, part]);
  }
  const nonce = random32();
  const transfer = { from, to: mint.id, amount, claim: publicKey(secrets.claim(nonce)), nonce };
  const deposit = { kind: "deposit", amount, transfer } as const;
  return (purse) => {
    if (!funding) {
      const { code, message } = tooLittleAtReserve();
      return begin(purse, { ...deposit, status: "failed", problem: { code, message } });
    }
    // An empty account gets no verdict, so a transfer from it would wait until money arrives.
    const meanwhile = drawnFrom(from, operationsBetween(purse, nextNumber(before)), funding.fee);
    if (meanwhile > funding.spare) return undefined;
    const feeQuoted = quoteDeposit(amount, purse, mint.noteFee).fee;
    return begin(purse, { ...deposit, ...at("transferring"), feeQuoted });
  };
}

export function tooLittleAtReserve(): Problem {
  return new Problem(
    Code.insufficientFunds,
    "Your account at the reserve does not hold that much.",
  );
}

function planFunding(
  standing: Holding,
  others: Holding[],
  amount: bigint,
  fee: bigint,
): Funding | undefined {
  const ascending = others.toSorted((a, b) => Number(a.amount - b.amount));
  const enough = [standing, ...ascending].find((it) => it.amount >= amount + fee);
  if (enough)
    return { from: enough.account, spare: enough.amount - amount - fee, moves: [], fee, fees: fee };

  const [fullest, ...rest] = [...ascending.reverse(), standing];
  const moves: Holding[] = [];
  let missing = amount + fee - fullest.amount;
  for (const { account, amount: held } of rest) {
    const moved = held - fee < missing ? held - fee : missing;
    if (moved <= 0n) continue;
    moves.push({ account, amount: moved });
    missing -= moved;
  }
  const fees = fee * BigInt(moves.length + 1);
  return missing > 0n ? undefined : { from: fullest.account, spare: 0n, moves, fee, fees };
}
