# Bug 1038: a whole restore stranded a cash-out that was under way

**Mended.** Found by a separate test of the reserve.

**How it showed.** The disk was lost between a member's enrolment of an IBAN and their payout. The wallet finished, and the money lay at an address whose IBAN nobody knew.

**The cause.** Enrolments are free, so they were mirrored only once money had come.

**The fix.** Up to 20,000 enrolments between two backups are mirrored. One of a new payee also gets a mark, and is answered only once that is pinned, so an image cannot lose it either. Beyond that number they are left out as before: refusing them would let a stranger stop all first cash-outs.

**What it costs.** A first cash-out to an IBAN takes one round of ordering more, and does not begin while the mint is closed. Between two backups or starts, strangers can add 20,000 lines to the journal, and by estimate 15 MB to the mirror.

**The tests.** harbormint: `reserve_confirmed::a_cash_out_address_that_a_member_has_been_given_outlasts_an_image_and_a_restore`. reserve-server: `strangers_fill_only_so_much_of_the_mirror_and_the_journal_between_two_backups`.
