# Bug 1740: guardians that had missed a handover at the reserve never took it from their peers

**Mended.** A separate test of changing a running mint found it.

**How it showed.** The reserve countersigned the handover of an addition or a removal, and was lost before more than f guardians had read that. The mint stayed closed with all guardians up, and `recover replace-reserve` refused, since too few were in the new era. Starting those guardians again cured it.

**The cause.** Guardians of rosters of different sizes do not understand each other's messages, so one that lags asks the next roster's pages for the eras. It did that only until its ledger had caught up.

**The fix.** It asks whenever its amendments have a later roster than its era. That costs one call to each guardian every 2 s, only while a handover is due.

**The test.** wallet: `a_guardian_that_cannot_read_the_board_learns_of_an_addition_from_its_peers`.
