# Bug 1069: an import slowed with every old unmatched transfer

**Mended.** Found by a separate test of the limits.

**How it showed.** After 100,000 unmatched transfers of one amount, 2,000 credits of that amount took 32 s of the reserve's CPU. The import timed out, and so did deposits.

**The cause.** The search for a look-alike read every row of that amount, since its indexes had no day.

**The fix.** The indexes have the day, and the search asks for each of the eleven near ones. The same credits now take 0.9 s, beside 0.8 s for another amount, in a debug build. An import also no longer has all the books summed up just to learn the IBAN.

**What remains.** A reversal that matches no member and no payer reads every credit of its amount, as does the search for an entry with no booking day.

**The test.** reserve-server: `the_search_for_a_look_alike_passes_no_old_transfer_and_none_of_its_own_file`.
