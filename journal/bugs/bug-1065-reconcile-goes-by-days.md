# Bug 1065: `reconcile` passed a bank that was short, or failed a sound one

**Mended.** Found by a separate review, and by a separate test after other projects' bug reports.

**How it showed.** A credit that Friday's balance included, and that the bank had dated Monday, counted twice. Of two statements of one day, the last in the file won. With an older statement, later interest that the keeper had dismissed did not count.

**The cause.** Days alone decided what a balance includes.

**The fix** is `bank/closings.rs`. The reserve keeps the latest closing balance that it was shown, and which entries a balance has included. The bank holds that balance, with the entries that only notifications have shown since. Statements of one day are ordered by their balances, and then by their numbers.

**What is still a guess.** A notification of the closing day counts as later, unless a statement of that day has the same amount, or a sum that could hold it.

**The cost.** One more row for each entry of a statement.

**The test.** harbormint: `reconcile_goes_by_the_entries_that_a_balance_includes`.
