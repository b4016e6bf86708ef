# Bug 1037: the lease on deposits outlasted a suspension of the reserve's machine

**Mended.** Found by a separate review, by reading.

**How it showed.** It was never seen on real programs. A machine that is suspended across a wind-down would wake with up to 10 s of its lease left.

**The cause.** The monotonic clock does not count a suspension.

**The fix.** The run's uptime advances by the monotonic clock or the wall clock, whichever has gone further. A wall clock that is set ahead ends the lease until the next reports, which takes about 2 s. A virtual machine that is paused with both clocks stopped still cannot tell, until its wall clock is corrected.

**The tests.** reserve-server: `uptime::tests::a_suspension_counts_and_a_clock_that_is_set_back_takes_nothing_away`. No test suspends a machine.
