# Bug 500: a slow reserve was never waited for again

**Found by** a separate review, by reading. A test in simulated time showed it.

**How it showed.** The reserve took 300 ms to store a row, and failed one call. From then on every receipt was given before its row. No alert said so.

**The cause.** A block waited half a second, and may have to wait for the call before its own. So only a call of under a quarter second ended the lateness.

**The fix.** The half second is each call's, and no longer each block's. The reserve is late from when a call fails or has taken that long, until one is quicker.
`ReceiptsUnsecured` fires once a live guardian has given receipts without rows for two minutes.

**What it costs.** With a reserve that takes just under half a second, a block waits up to a second. One that hangs costs half a second, as before.

**The tests.** cheats: `a_slow_reserve_is_waited_for_again_after_an_outage`, `a_reserve_that_hangs_holds_up_no_payment_and_shows_in_the_gauge`. The alert's names are checked, but it has not run in Prometheus.
