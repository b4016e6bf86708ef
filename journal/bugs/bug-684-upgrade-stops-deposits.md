# Bug 684: upgrading the reserve from 977a911 stopped deposits

**Found by** a separate test of the operators' tools. The fix of [223](bug-223-deposits-after-wind-down.md) caused it.

**How it showed.** After the guide's first step, each deposit got 630 until the guardians were upgraded too.

**The cause.** The reserve waited to hear guardians that show no pin and store no row.

**The fix.** An original folder waits only for a mint that has stored a row or restarted. No other can have wound down. It costs nothing.

**The test.** reserve-server: `a_reserve_that_is_upgraded_before_guardians_of_the_first_release_serves_them`.
