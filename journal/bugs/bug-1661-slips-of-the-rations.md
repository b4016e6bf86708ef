# Bug 1661: two slips of the reserve's rations

**Mended.** A separate test of the fix of [bug 231](bug-231-one-unit-fills-the-reserve.md) found both, once one member had used the shared ration up. No money was lost or stuck.

## A deposit that was told `busy` stayed pending

It stayed so after `deposit all` had emptied the account, and `check` kept exiting with 3. Only a recorded refusal ends an overdraft, and each took from the shared ration.

**The fix.** An account whose whole balance has gone to a mint or a bank may have four refusals of its own. They are no transfers, and filling the account took a rationed line, so the journal stays bounded. A fifth waits for the shared ration.

**The cost.** One entry in memory for each such account, until the next start, which refills the shared ration.

## A credit brought no ration

A credit that followed another member's debit at the counter, of the same amount, was taken for cash that was brought back. It now counts as that only if the counter was that member's own.

## The tests

reserve-server: `a_deposit_that_was_told_busy_is_refused_once_the_account_is_emptied` and `a_credit_after_another_members_cash_out_of_that_amount_brings_its_ration`.
