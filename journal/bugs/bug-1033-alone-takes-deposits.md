# Bug 1033: a reserve that was alone took deposits, and they were pinned without the mirror

**Mended.** Found by a separate test of the reserve.

**How it showed.** The guardians came back after `go-alone`, and the next movement was a deposit. The member got notes, the disk was lost within a second, and no mirror had the deposit.

**The cause.** Recent reports let a deposit in whatever the standing. A reserve that was alone let ledgers pin everything, and offered no records.

**The fix.** No deposit is taken while alone, and a pin never passes the mirror. Once t guardians have reported since the keeper's word, the reserve adds a mark, whose pin ends the word. Without that it would have stayed alone, and refused deposits, until somebody made another movement.

**What it costs.** A payout that is made alone is settled only once the witness is back.

**The tests.** harbormint: `reserve_confirmed::the_keepers_word_guards_exports_at_once_and_ends_when_the_guardians_are_back`. reserve-server: `witnesses::a_reserve_that_is_alone_takes_no_deposit_and_lets_nothing_unmirrored_be_pinned`. The model `mirror`, variant `AloneIsPinned`.
