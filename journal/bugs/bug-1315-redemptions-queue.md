# Bug 1315: thousands of redemptions a second take ten seconds

**Open.** The benchmark found it, on a busy machine. [The mirror's costs](../mirror.md#what-it-costs) has the runs.

**How it shows.** At 5,000 redemptions a second their p99 is 9 to 10 s, where 3 s is allowed. Before the mirror it was 6 to 10 s. Since the mirror, reissues beside them have a p99 of 700 ms for 540, and an import of 100,000 entries takes 27 s for 19.

**The cause.** Payouts, guardians' rows and the mirror share the one thread of the reserve's book. It has not been profiled.

**The test** is [`payouts.toml`](../../workloads/payouts.toml), which asks for twice that rate. CI does not run it.
