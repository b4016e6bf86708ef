// The member's accounts. See "Accounts at the reserve" in `docs/wallet.md`.

import { Code, Problem } from "../../errors.ts";
import { REFUSALS, type Refusal, type Reserve, type Transfer } from "../../net/reserve.ts";
import { random32, type Hex } from "../../protocol/borsh.ts";
import { publicKey } from "../../protocol/signing.ts";
import { AccountText } from "../../protocol/text.ts";
import { amendedFor, type Context } from "../context.ts";
import type { Operation } from "../operation.ts";
import type { Outline } from "./outputs.ts";
import { nextNumber, operationsBetween } from "../store/past.ts";
import { at, begin, type Purse } from "../store/purse.ts";
import { quoteDeposit } from "./quotes.ts";
import type { Secrets } from "../seed.ts";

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
  moves: Transfer[];
  /** What the reserve takes for one transfer. */
  fee: bigint;
  /** What it takes for all of them. */
  fees: bigint;
}

/** Keeps the accounts of accepted requests' payouts, as far as they are the member's own. */
export function rememberAccounts(
  secrets: Secrets,
  { accounts }: Purse,
  requests: Pick<Outline, "payout" | "inputsDigest">[],
): void {
  const known = new Set(accounts.map(({ account }) => account));
  for (const { payout, inputsDigest } of requests) {
    if (!payout || known.has(payout.account)) continue;
    if (payout.account !== publicKey(secrets.payout(inputsDigest))) continue;
    known.add(payout.account);
    accounts.push({ account: payout.account, inputsDigest });
  }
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
  const holdings = (some: Hex[]) => holdingsLeft(reserve, purse, some, transferFee);
  const [standing] = await holdings(accounts.slice(0, 1));
  // Asking about the others shows the reserve that they belong together.
  const others = standing!.amount < amount + transferFee ? await holdings(accounts.slice(1)) : [];
  return planFunding(standing!, others, amount, transferFee);
}

/** What the accounts have left beyond the purse's pending transfers, some of which may be made already. */
export async function holdingsLeft(
  reserve: Reserve,
  { operations }: Purse,
  accounts: Hex[],
  fee: bigint,
): Promise<Holding[]> {
  const transfers = operations
    .filter(({ step }) => step === "gathering" || step === "transferring")
    .flatMap(transfersOf);
  const unmadeOf = async (some: Transfer[]) => {
    const payers = accounts.filter((it) => some.some(({ from }) => from === it));
    if (payers.length === 0) return some;
    const made = new Set((await reserve.transfersFrom(payers)).map(({ nonce }) => nonce));
    return some.filter(({ nonce }) => !made.has(nonce));
  };
  for (let before = await unmadeOf(transfers); ;) {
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

function transfersOf({ moves = [], transfer }: Operation): Transfer[] {
  return transfer ? [...moves, transfer] : moves;
}

/** The transfers of the operations that have begun since the purse was as `before`. One that failed may have made its moves. */
export function transfersSince(purse: Purse, before: Purse): Transfer[] {
  return operationsBetween(purse, nextNumber(before)).flatMap((it) =>
    it.status === "failed" ? (it.moves ?? []) : transfersOf(it),
  );
}

export function drawnFrom(account: Hex, transfers: Transfer[], fee: bigint): bigint {
  return transfers
    .filter(({ from }) => from === account)
    .reduce((sum, { amount }) => sum + amount + fee, 0n);
}

/**
 * Plans a deposit, and returns the write that begins it. That begins nothing if another call may have taken
 * the money meanwhile. So the store puts the plans of all tabs in one order.
 */
export async function prepareDeposit(
  context: Context,
  amount: bigint,
): Promise<(purse: Purse) => Operation | undefined> {
  const { store, secrets, mint } = context;
  const before = await store.read();
  const funding = await fundingFor(context, before, amount);
  const from = funding?.from ?? publicKey(secrets.account());
  const nonce = random32();
  const transfer = { from, to: mint.id, amount, claim: publicKey(secrets.claim(nonce)), nonce };
  const deposit = { kind: "deposit", amount, transfer } as const;
  return (purse) => {
    if (!funding) {
      const { code, message } = tooLittleAtReserve();
      return begin(purse, { ...deposit, status: "failed", problem: { code, message } });
    }
    const { moves, fee, spare } = funding;
    const meanwhile = transfersSince(purse, before);
    const isGathered = moves.length > 0;
    if (isGathered ? meanwhile.length > 0 : drawnFrom(from, meanwhile, fee) > spare)
      return undefined;
    const feeQuoted = quoteDeposit(amount, purse, mint.noteFee).fee;
    const first = isGathered ? { ...at("gathering"), moves } : at("transferring");
    return begin(purse, { ...deposit, ...first, feeQuoted });
  };
}

/** Brings a deposit's money into one account. Returns why a move is refused, if one is. */
export async function makeMoves(context: Context, moves: Transfer[]): Promise<Refusal | null> {
  for (const move of moves) {
    const refusal = await makeTransfer(context, move).catch((error: unknown) => {
      // An empty account may never get a verdict. If the move is made later, the money is still the member's.
      if (error instanceof Problem && error.code === Code.noFunds) return tooLittleAtReserve();
      throw error;
    });
    if (refusal) return { code: refusal.code, message: refusal.message };
  }
  return null;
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
  const moves: Transfer[] = [];
  let missing = amount + fee - fullest.amount;
  for (const { account, amount: held } of rest) {
    const moved = held - fee < missing ? held - fee : missing;
    if (moved <= 0n) continue;
    moves.push({
      from: account,
      to: fullest.account,
      amount: moved,
      claim: null,
      nonce: random32(),
    });
    missing -= moved;
  }
  const fees = fee * BigInt(moves.length + 1);
  return missing > 0n ? undefined : { from: fullest.account, spare: 0n, moves, fee, fees };
}
