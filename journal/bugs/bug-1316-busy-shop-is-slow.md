# Bug 1316: at 500 sales a second, a shop's slowest take four seconds

**Open.** The shop's benchmark found it. [Its runs](../a-shop-is-paid-once.md#where-a-sale-waits) had a p99 of 3.3 to 4.2 s, where the two requests of a sale need 1.1 s. Every sale was paid.

**The likely cause** is the upkeep every 30 s, whose merges take the counters that sweeps need. That is from reading.

**The test** is `harbormint-lab bench-payments --folder NEW shop`, whose p99 shows it. It has no workload file, and CI does not run it at that rate.
