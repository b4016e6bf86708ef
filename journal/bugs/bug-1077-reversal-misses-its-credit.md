# Bug 1077: a reversal with a charge, an id of its own or only a batch's sum left its credit with the member

**Mended.** Found by a separate test of the bank's files.

**How it showed.** The reversal was listed, `assign` was refused, and the member could deposit the money.

**The cause.** A reversal matched only a single credit with its booked amount, and with no other end-to-end id.

**The fix.** It goes by the amount of the transfer that it shows. Another end-to-end id makes the same member's credit less alike, and does not rule it out. A bare sum withholds the transfers of the one batch with that amount. In each case the credit is listed, and not undone.

**The cost.** A reversal that is imported before its credit may have an equal credit of that member listed. The search for a batch reads all entries, and only bare reversals make it. If several batches have that sum, none is withheld.

**The tests.** reserve-server: `a_reversal_with_a_charge_or_its_own_id_withholds_its_credit`, and the one after it.
