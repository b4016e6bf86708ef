// How money gets to the member's account from a bank or a counter, and back. See `docs/bank.md`.

import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { Code, Problem } from "../../errors.ts";
import { CASH_OUTS_MAX } from "../../limits.ts";
import type { BankAccount } from "../../net/reserve.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { AccountText } from "../../protocol/text.ts";
import type { Unit } from "../../protocol/unit.ts";
import type { Context } from "../context.ts";
import type { Purse } from "../store/purse.ts";

export interface Enrolment {
  /** What the member writes on a transfer, or tells a teller. It never changes. */
  reference: string;
  /** The reserve's bank account, if it has one. */
  bank: BankAccount | undefined;
  /** What is redeemed to this address is transferred to `payee`, or without one handed out in cash. */
  cashOut: string;
  /** As the bank will be told. */
  payee: BankAccount | undefined;
  /** Only multiples of this amount can be paid in or out. */
  step: bigint;
}

/** Money that the member has asked the reserve to pay out, and that is still there. */
export interface CashOut {
  amount: bigint;
  /** Without one it waits at the counter. */
  payee: BankAccount | undefined;
}

const PAYEE_BYTES_MAX = 1000;
const HOLDING_PREFIX = bytesToHex(utf8ToBytes("harbormint hold"));

export async function enrol(context: Context, typed?: BankAccount): Promise<Enrolment> {
  const refuse = (why: string) => new Problem(Code.badCashOut, `Nothing was cashed out: ${why}.`);
  // Half of a surrogate pair has no bytes, and so no signature.
  const asBytes = (text: string) => text.replace(/\p{Cs}/gu, "");
  const payee = typed ? { iban: asBytes(typed.iban), name: asBytes(typed.name) } : null;
  if (payee && utf8ToBytes(payee.iban + payee.name).length > PAYEE_BYTES_MAX)
    throw refuse("the IBAN or the name is too long");
  const answer = await context.reserve.enrol(context.secrets.account(), payee);
  const { reference, bank, counter, step, cash_out, objection } = answer;
  if (payee && !cash_out) throw refuse(objection ?? "");
  const account = cash_out?.account ?? counter;
  if (!cashOutAt(await context.store.read(), account))
    await context.store.update((purse) => {
      // Another device may have left cash at the counter.
      const known = payee ? { account, payee } : { account, payee, isWaiting: true };
      purse.cashOuts = [...(purse.cashOuts ?? []), known].slice(-CASH_OUTS_MAX);
    });
  const cashOut = AccountText.format(account);
  return { reference, bank: bank ?? undefined, cashOut, payee: cash_out?.payee, step };
}

/**
 * The last step of a payment to `account`, if that is one of the member's cash-out addresses. A reserve that is
 * restored may have lost the enrolment, and then does not know whom to pay.
 */
export async function enrolAgain(
  { store, reserve, secrets }: Context,
  account: Hex | null,
): Promise<(purse: Purse) => void> {
  const known = cashOutAt(await store.read(), account);
  if (known) await reserve.enrol(secrets.account(), known.payee);
  return (purse) => void Object.assign(cashOutAt(purse, account) ?? {}, { isWaiting: true });
}

/** Enrols each payee again whose money is still waiting at the reserve. */
export async function checkCashOuts(context: Context): Promise<void> {
  const { store, reserve } = context;
  const { cashOuts = [] } = await store.read();
  for (const { account } of cashOuts.filter(({ isWaiting }) => isWaiting)) {
    const [held] = await reserve.impatient.balances([account]);
    if (held! > 0n) await enrolAgain({ ...context, reserve: reserve.impatient }, account);
    else await store.update((purse) => delete cashOutAt(purse, account)?.isWaiting);
  }
}

/** Unless it `isThorough`, it asks only about the addresses that may have been paid, and that it has not seen empty since. */
export async function waitingCashOuts(context: Context, isThorough: boolean): Promise<CashOut[]> {
  const { store, reserve } = context;
  const purse = await store.read();
  const isRestored = purse.operations.some(({ kind }) => kind === "restore");
  if ((isThorough || isRestored) && !purse.cashOuts?.some(({ payee }) => !payee))
    await enrol(context);
  const { cashOuts = [] } = await store.read();
  const asked = cashOuts.filter(({ isWaiting, payee }) => isWaiting || (isThorough && !payee));
  if (asked.length === 0) return [];
  const amounts = await reserve.balances(asked.map(({ account }) => account));
  const all = asked.map(({ payee }, i) => ({ amount: amounts[i]!, payee: payee ?? undefined }));
  return all.filter(({ amount }) => amount > 0n);
}

/** Only an enrolment tells. All wallets ask for the same account, so that this does not show whose redemption follows. */
export async function hasBank({ reserve }: Context): Promise<boolean> {
  return !!(await reserve.enrol("00".repeat(32), null)).bank;
}

function cashOutAt({ cashOuts }: Purse, account: Hex | null) {
  return cashOuts?.find((it) => it.account === account);
}

/** How the money in an account leaves the reserve, if that is a cash-out address. */
export function wayOut(account: Hex): "bank" | "cash" | undefined {
  if (account.startsWith(`${HOLDING_PREFIX}00`)) return "bank";
  return account.startsWith(`${HOLDING_PREFIX}01`) ? "cash" : undefined;
}

/** What a banking app scans, by EPC069-12. There is one for euros only. An `amount` of 0 leaves it to the payer. */
export function paymentCode(
  { bank, reference }: Enrolment,
  unit: Unit | undefined,
  amount = 0n,
): string | undefined {
  if (!bank || unit?.code.toUpperCase() !== "EUR") return undefined;
  const cents = (amount * 100n) / 10n ** BigInt(unit.decimals);
  const euros = `EUR${cents / 100n}.${String(cents % 100n).padStart(2, "0")}`;
  const sum = cents > 0n && cents < 10n ** 11n ? euros : "";
  const [iban, text] = [bank.iban, reference].map((it) => it.replaceAll(" ", ""));
  return ["BCD", "002", "1", "SCT", "", bank.name, iban, sum, "", text].join("\n");
}
