# Bug 1079: `reconcile` passed a short bank after `book`

**Mended.** Found by a separate test of the bank's files.

**How it showed.** Two notifications each had a bare debit of 30.00, and each was booked to its own payout. `reconcile` counted one.

**The cause.** The second kept its mark as a possible repeat.

**The fix.** A debit that has made an open payout loses that mark, whether the keeper or a later file says so.

**The tests.** reserve-server: `a_debit_that_is_booked_by_hand_counts_although_it_looks_like_another`.
