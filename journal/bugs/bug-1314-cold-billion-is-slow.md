# Bug 1314: a billion spent notes with a cold cache miss the limit on latency

**Open.** The benchmark found it, on 32 cores without IFMA. [Its runs](../merging-the-late-work.md#a-cold-cache-is-still-slower) had a p99 of 1.5 to 1.9 s, where 1 s is allowed. Every request was served.

**The cause** is not settled. Guardians read no more pages than those of 0.4, which passed one run of three. [Later runs](../merging-the-late-work.md#small-jobs-on-a-full-machine) point to small jobs on a full machine.

**The test** is [`long_history.toml`](../../workloads/long_history.toml), as `COLD=1 lab/memory/measure.sh mint FOLDER 1000` runs it. It takes 55 GB of disk, so CI does not.
