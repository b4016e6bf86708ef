# Bug 502: a client said that payouts wait while a guardian had room

**Found by** a test in simulated time, when another fix shifted its timing. Before that it failed on 1 seed of 90, which was 71.

**How it showed.** With the reserve down, one of the first 9,500 redemptions got error 303, though there is room for 10,000.

**The cause.** Once t guardians had no room, the client waited for the last one only if that was its present holder. One that had timed out earlier got no time at all. This is from reading, and the fix bears it out.

**The fix.** Such a guardian gets a second too.

**What it costs.** Error 303 can come a second later.

**The test.** cheats: `a_client_brings_ten_thousand_and_is_then_told_that_payouts_wait`.
