# Bug 1074: the details of a bare reversal took a second credit

**Mended.** Found by a separate test of the bank's files.

**How it showed.** A statement had a reversal with no details, which withheld a credit or was settled by hand. The notification with its details then undid another credit. The same happened when files that 0.5 had imported were imported again.

**The cause.** The details took the sum's place, and nothing told them what the sum had done.

**The fix.** Each detail knows its sum. It is set against a credit that this sum has withheld, unless another is more alike. If the keeper has decided about the sum, it books payouts and takes nothing back. The table `bank_withheld` is new, since the list does not say which reversal a credit is listed for.

**The cost.** One more table in version 10. If a bare debit was dismissed without being settled, its details are listed and the keeper must `assign` them.

**The tests.** reserve-server: `the_details_of_a_bare_reversal_take_no_second_credit` and `the_details_of_a_dismissed_reversal_take_nothing`.
