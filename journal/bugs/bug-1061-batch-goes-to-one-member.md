# Bug 1061: a batch went to one member, or lost all its payers

**Mended.** Found by a separate review, and by a separate test after other projects' bug reports.

**How it showed.** An entry of 300.00 counted three transfers and showed one of 1.00, whose member got it all. A batch with a charge, or with only `InstdAmt`, was listed as a sum from nobody, which "has no member's reference".

**The cause.** A missing amount was taken for the whole entry's. `NbOfTxs`, `InstdAmt` and `Chrgs` were not read, and transfers that did not add up were dropped.

**The fix.** `Booking::split` splits an entry only if its counts and sums fit. Otherwise the entry carries the misfit and the transfers that the file shows, and the list prints both. If charges explain the gap, each transfer is listed with its share of what came in.
Listing the gross amounts lost: the accounts would then hold more than the bank.

**The cost.** A lone transfer with a charge was credited, and now waits for the keeper. An entry without a reference keeps the name that 0.5 gave it, for which `Booking::signature` repeats the old choice of a transfer.

**The tests.** harbormint: `a_batch_that_does_not_fit_is_listed_with_its_payers_and_the_cause`. bank: `an_entry_without_a_reference_keeps_the_name_that_earlier_releases_gave_it`.
