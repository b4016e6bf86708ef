# Bug 1081: a reversal undoes an equal credit of a few days before, and its own is listed

**Mended** for statements. Found by a separate test of the bank's files.

**How it showed.** A member pays 50.00 on Monday and on Wednesday, with no ids that tell the two apart. Wednesday's statement reverses the second. Monday's is undone, and Wednesday's is listed as a look-alike. The member has their 50.00 once the keeper assigns that.

**The cause.** Wednesday's credit may be a second sight of Monday's. To set the reversal against it would then leave the member with money that the bank has taken back.

**The fix.** Two credits are no look-alikes if statements with closing balances have booked them on different days. A notification may give a transfer another day, but a balance that includes it has fixed that. Both are then credited, and the reversal undoes one, in any order of entries and files.
A rule for reversals alone would have failed where the reversal comes before its credit.

**What is left.** If either came under a reference that only a notification has, the second is listed as before, and a reversal undoes the first. The member has her money once the keeper assigns the listed one.

**The tests.** reserve-server: `a_reversal_leaves_an_equal_credit_of_an_earlier_statement_alone` and `only_two_balances_on_two_days_tell_equal_credits_apart`. `a_reversal_leaves_an_equal_credit_alone_that_a_notification_has_named_otherwise` is expected to fail.
