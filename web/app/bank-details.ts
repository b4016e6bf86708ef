// What the screens remember about the member's bank. To lose it only costs typing, so it is not in the wallet's store.

import type { BankAccount, Wallet } from "../core/index.ts";

export interface BankDetails {
  hasBank?: boolean;
  /** Where the last cash-out went. */
  payee?: BankAccount;
  /** Until when the first screen looks for money that the member may have sent. */
  expectsUntilMs?: number;
}

const KEY = "harbormint-bank";
/** A transfer over a long weekend, and a keeper who imports once a week. */
const EXPECTED_MS = 14 * 24 * 3600 * 1000;

export function bankDetails({ account }: Wallet): BankDetails {
  try {
    const details = JSON.parse(localStorage.getItem(KEY) ?? "{}");
    if (details.account === account) return details;
    // They are of words that this browser no longer has.
    localStorage.removeItem(KEY);
  } catch (error) {
    console.warn(error);
  }
  return {};
}

/** Money may come to the member's account, so the first screen looks for it for a while. */
export function expectMoney(wallet: Wallet): void {
  remember(wallet, { expectsUntilMs: Date.now() + EXPECTED_MS });
}

export function remember(wallet: Wallet, changes: BankDetails): void {
  const details = { ...bankDetails(wallet), ...changes, account: wallet.account };
  try {
    localStorage.setItem(KEY, JSON.stringify(details));
  } catch (error) {
    console.warn(error);
  }
}
