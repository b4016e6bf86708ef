# Bug 1062: a payout that the bank had made stayed open, and `cancel` paid it again

**Mended.** Found by a separate review, and by two separate tests.

**How it showed.** The payout stayed "not booked yet" if its debit had the id only in its text, if its sum was dismissed before the details came, or if a second debit had the same bank reference. `reconcile` failed from then on, and `cancel` refunded it.

**The cause.** The import read two of the four places in which the export writes an id, and took every debit under a known reference for seen. A payout's state was four strings, compared in three files.

**The fix.** `bank/payouts.rs` has the state, the one function that changes it, and the search for ids. Debits now leave a sighting as credits do, and any file books the open payouts that it names. A stored payout is held against its id's check whenever it is read.
`cancel` is refused while a later debit that names no payout may have made this one. `reserve book` is new: where a bank repeats no id, no existing decision could say what a debit has paid.
The table `bank_summed` remembers payouts that were booked as part of a sum, so that their single debits are not taken for second ones.

**What failed.** Taking every detail of a known sum for known hid a true second debit of one of its payouts. Refusing to dismiss such a debit lost too: a fee of the same amount would have stopped all exports.

**The cost.** After a bank's fee with no IBAN, a smaller payout can be cancelled only after `book ID --none`. That holds for every such debit that 0.5 has listed, since those rows do not say when.

**The tests.** harbormint: `a_payout_is_booked_wherever_and_whenever_a_debit_names_it`, and the one after it. reserve-server: `files_that_version_9_has_imported_bring_nothing_new` and `a_payout_whose_rows_have_rotted_is_not_refunded_or_printed`.
