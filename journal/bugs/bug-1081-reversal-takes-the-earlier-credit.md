# Bug 1081: a reversal undoes an equal credit of a few days before, and its own is listed

**Open.** Found by a separate test of the bank's files.

**How it showed.** A member pays 50.00 on Monday and on Wednesday, with no ids that tell the two apart. Wednesday's statement reverses the second. Monday's is undone, and Wednesday's is listed as a look-alike. The member has their 50.00 once the keeper assigns that.

**The cause.** Wednesday's credit may be a second sight of Monday's. To set the reversal against it would then leave the member with money that the bank has taken back.

**What could mend it.** Taking entries for distinct if two statements whose balances add up have them on different days. That changes the rule for all look-alikes, and was not tried.

**The tests.** reserve-server: `a_reversal_leaves_an_equal_credit_of_an_earlier_statement_alone`, which is expected to fail.
