# Bug 782: an audit waited five times for a guardian that hung

**Found by** a separate test of the reserve. The fix of [681](bug-681-shortfall-not-exact.md) had caused it.

**How it showed.** With one guardian paused, an audit with a shortfall and `recover adopt` took 25 to 29 s, where they had taken 5.

**The cause.** Each of the four rounds that size a shortfall waited 5 s for that guardian.

**The fix.** A limit of 4 s replaces the count. No such round begins after it.

**The cost.** One more round still waits, so such an audit takes about 11 s. With slow guardians, fewer sums are exact. They are then called a lower bound or an estimate.

**The test.** audit: `a_guardian_that_hangs_is_waited_out_only_once_more_to_size_a_shortfall`.
