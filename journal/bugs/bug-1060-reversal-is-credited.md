# Bug 1060: a reversed transfer was credited, once or twice

**Mended,** but for [bug 1071](bug-1071-spent-credit-is-not-undone.md). Found by a separate review, and by a separate test after other projects' bug reports.

**How it showed.** A credit of 500.00, its reversal and the same credit booked anew gave the member 1,000.00. A reversal that the bank wrote as `CRDT` was credited as a second transfer. A payout that was reversed and debited again was both paid and refunded.

**The cause.** The reader knew neither `RvslInd` nor `RtrInf`, each entry was credited by itself, and no statement was held against its own balances.

**The fix.** `booking.rs` keeps an entry whole, and `verdict` in `bank/credits.rs` is the one function that names a member or the reasons to list a credit. `bank/reversals.rs` sets each reversal against one credit, whichever comes first. A second debit of a payout is the reversal of its return.
A statement's balances prove which way its reversals went, and one that does not add up is refused. Where nothing proves it, the credit is listed and not undone.

A credit is undone under its own reference and by the keeper's existing rule, so the journal shows no new kind of debit. Open reversals need a table, since the list is not searched by amount or member.

**What failed.** Drawn histories broke the first version in 5 of 300 seeds. Each time a reversal had taken another credit of the same member and amount, and was closed, so that its own was credited later. One now stays open unless the pair is certain, and two never share a credit. 10,000 seeds then passed.

Turning an entry's direction in the reader lost. The direction is part of an entry's identity, and a notification has no balances, so the two kinds of file would disagree.

**The cost.** The tables are version 10. A sample statement with invented balances is refused. If a bank shows one reversal under two references, a good credit may be listed.

**The tests.** harbormint: `a_reversal_in_either_direction_undoes_its_credit_in_any_file`, and the three after it. reserve-server: `members_never_hold_more_than_the_bank_and_each_transfer_is_credited_once_or_listed`.
