# Bug 1666: `reconcile` passed a short bank, by the balance of an earlier download

**Mended.** A separate test of the clients found it. Release 0.5 does not have it.

**How it showed.** The keeper downloaded the day's statement at noon, from 100 to 160, and again at night, from 100 to 100. `reconcile` held the accounts against 160, and passed. It also ignored every statement after one whose closing balance was dated at the end of a month that had not ended.

**The cause.** The reserve keeps the latest closing balance. It took the noon's for the later one, since that opened with the sum at which the night's closed. And it believed any date.

**The fix.** Two statements that open alike, and share their first or last entry, are one statement, and the longer is the later. A balance with a date that is still to come counts as of its last entry or its opening, whichever is later.

**What failed.** At first the order of import decided between any two that open alike. A separate review showed that an empty morning's statement could then hide a shortfall. A separate test did the same with an entry that was booked back, while the opening counted only for a statement with no entry.

**What is left.** A balance that was dated ahead, and is first imported after that date, still counts as of it.

**The test.** federation: `no_earlier_download_hides_that_the_bank_is_short`.
