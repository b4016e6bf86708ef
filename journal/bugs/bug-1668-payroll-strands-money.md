# Bug 1668: a payroll or a shop paid an account that only a successor's wallet has

**Mended.** A separate test of the clients found it.

**How it showed.** A mint wound down, and its successor had another reserve. `redeem` refused an address there, but `pay-many` and a shop's payout paid it. No wallet showed that money.

**The cause.** The fix of [bug 1201](bug-1201-successor-at-another-reserve.md) was called only by two commands.

**The fix.** `pay-many` checks all rows that it has yet to pay, and the shop each new refund or payout to an account. Both refuse with error 739.

**The test.** wallet: `no_payroll_or_shop_pays_an_account_at_a_successors_other_reserve`.
