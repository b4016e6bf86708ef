# Bug 1076: a second sight of a payout's debit took its refund away

**Mended.** Found by a separate test of the bank's files.

**How it showed.** A payout's debit and its return were in a notification, and in the statement under other bank references. The refund was debited and listed beside its repeat.

**The cause.** Every second debit of a payout was taken for the reversal of its return.

**The fix.** A look-alike of the same day in the other kind of file is listed and moves nothing, since the statement would show both if there were two. A statement that shows a known batch as a sum now counts as showing its transfers.

**The cost.** If the two files differ about the day too, the refund is still withheld and listed, since the bank may have debited the payout anew.

**The tests.** reserve-server: `a_second_sight_of_a_payouts_debit_leaves_its_refund`.
