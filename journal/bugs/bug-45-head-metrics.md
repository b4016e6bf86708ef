# Bug 45: `HEAD /metrics` halts the mint

**Mended,** by [fair shares](../fair-shares.md) and [the attack on them](../siege.md).

**How it showed.** 0.7 Mbit/s of `HEAD /metrics` at three guardians took redemptions from 44 in 8 s to none. One burst of 2.4 MB closed the mint for 72 s.

**The cause.** Each call encoded 81 KB of metrics, on the threads that vote, and nothing limited the calls.

**The fix.** The pages run on the strangers' threads. A long page is paid for before it is made, from 100 ms a second, also for `HEAD`.

**The tests.** transport: `long_pages_are_made_only_as_fast_as_they_are_paid_for`; federation: `a_burst_of_calls_neither_fills_a_guardian_nor_stops_its_votes`.
The first case was run again: it stops the program of commit 4fccf01. With the fix, 29 redemptions were made during the flood, 26 before and 39 after.
The same flood in HTTP/1.1, and the single burst, stopped nothing either. The burst still took 336 MB, which is [bug 46](bug-46-http2-burst.md).

**What it cost.** A flood of the pages delays an operator's own calls, unless they come from another address.

**A separate review** flooded three of seven real guardians in four ways, from up to 250 addresses: `HEAD /metrics` in HTTP/2, the same with calls taken back, pipelined with a query, and `HEAD /report`.
All 200 reissues of a release build were served, with a p90 of at most 0.12 s against 0.07 s, and `/ready` answered another address within 0.04 s. It also tried to fill the table of long pages before `/metrics` was in it, and found no long answer to do that with.
