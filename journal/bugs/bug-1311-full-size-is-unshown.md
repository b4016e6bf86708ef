# Bug 1311: races, a liar and a return are not shown at full size

**Open.** A separate review of the promises noted it.

The mint is meant to keep its p99 under a second with 300 million spent notes, at 15,000 requests a second, in three cases. None has passed on release 0.5 or since.

| case | workload | on 0.5 |
|---|---|---|
| double spends race | [`peak_races.toml`](../../workloads/peak_races.toml) | not run |
| a guardian lies | [`peak_liar.toml`](../../workloads/peak_liar.toml) | not run. With a small ledger [it fails](bug-1310-peak-through-faults.md). |
| a guardian lacks 50 million notes | [`peak_rejoin.toml`](../../workloads/peak_rejoin.toml) | A lighter form ran once. The guardian was back in 17.5 s, and no answer was wrong. It **failed** with a p99 of 2.1 s, while one gateway lost up to 65% of its time to its host. |

`floods.toml`, `thirteen.toml` and the lossy workloads have not run on it either.

**The tests** are those workloads. They need many machines, so CI runs none.
