# Bug 41: a clock that was set back muted a guardian for that long

**Mended.** See [Clocks](../clocks.md).

Three clocks set back by 20 s stopped the mint for 20 s, since every timer and rate limiter read the wall clock. A process now reads it
once, and counts on by the monotonic clock. That covers a donor's pace too, and clippy forbids the other way.

The test is `wall_clocks_may_leap_by_a_day_also_across_restarts`. That entry says how it failed before: 5 seeds of 6.
We ran the first case again on real processes, as the probe's `clock_set_back`, and it passed.

A separate review had the runtime's clock read the wall clock again, and 5 of the test's 6 seeds failed. It looked through the Rust crates and the web wallet for other timers on wall time,
and through what compares two machines' or two starts' clocks, which is only handshakes and the names of lanes. It found nothing.

No format changed. A gateway that starts with a wrong clock dates its proofs wrongly until it restarts.
