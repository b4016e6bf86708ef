# Bug 200: the gauge said that nothing was unsecured

**Who found it.** The probe spent a note twice on a new seed, in `all_from_backups_rebooted`, after it had waited for the gauge. A separate test traced that.

**How it showed.** With the reserve paused, `harbormint_unsecured_blocks` was 0 at every guardian a second after a receipt.

**The cause.** The task that puts rows set the gauge between its waits, and a call to the reserve may take 15 s.

**The fix.** The gauge is set wherever either of its terms changes, and before the answer leaves (`lifecycle/securing.rs`). After a start it counts all blocks, until the first row. It costs nothing.
That alone would have made the scene pass, and left [the double spend](bug-201-paid-twice-in-the-window.md).

**The test.** federation: `the_gauge_shows_a_receipt_that_a_paused_reserve_has_not_heard_of`.
