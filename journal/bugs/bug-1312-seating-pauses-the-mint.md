# Bug 1312: a change of guardians pauses the mint, and its backlog drains slowly

**Partly mended.** The benchmark found it. [Replacing a guardian](../replacing-a-guardian.md#on-a-quiet-machine) has the first runs.

**How it showed.** When a guardian was replaced, added or removed, nothing was ordered for 1.3 to 2.5 s. Under load the backlog then took up to 20 s to drain, and one member in 200 was only ever told to try later.

**The causes.** Each guardian ends its runtime, empties its log and votes, and dials its peers again. Bugs [1440](bug-1440-first-votes-are-dropped.md) and [1441](bug-1441-slow-first-dials.md) lengthened that.
The gateways' new sessions then had no earnings, guardians turned requests away, and the gateways' throttle made seconds of that.

**What is mended.** Those two bugs, and new sessions borrow what they need. At 80 ms the pause is now 1.3 to 1.5 s, where [its floor](../first-seconds.md#a-change-of-guardians) is 1.1 s. Loading a large ledger's index adds to it.

**The test** is [`new_guardian.toml`](../../workloads/new_guardian.toml), which missed its limits on latency and on requests served. It has not been run since, and CI does not run it.
