# Bug 238: the audit failed until the reserve was upgraded

**Found by** a separate review of [the fix of bug 221](bug-221-reserve-loses-a-credit.md). It was never released.

**The cause.** The audit asks whether the reserve is a copy. A reserve of `c2d3a44` has no such page, and its 404 failed `audit` and `recover adopt`.

**The fix.** That status means that it knows of no copy.

**The cost.** The status is not signed, so somebody on the way can hide from an auditor that a copy waits for its keeper. Sums and the pin are checked as ever, and guardians still pause.

**The test.** reserve-server: `a_reserve_of_an_earlier_release_is_no_copy`.
