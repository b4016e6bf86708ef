# Bug 1312: a change of guardians pauses the mint, and its backlog drains slowly

**Open.** The benchmark found it. [Replacing a guardian](../replacing-a-guardian.md#on-a-quiet-machine) has the runs.

**How it shows.** When a guardian is replaced, added or removed, nothing is ordered for 1.3 to 2.5 s. Under load the backlog then takes up to 20 s to drain, and one member in 200 is only ever told to try later.

**The cause.** Each guardian ends its runtime, empties its log and votes, and dials its peers again. The slow drain has not been traced. It may be [bug 1302](bug-1302-collapse-outlasts-a-burst.md).

**The test** is [`new_guardian.toml`](../../workloads/new_guardian.toml), which misses its limits on latency and on requests served. CI does not run it.
