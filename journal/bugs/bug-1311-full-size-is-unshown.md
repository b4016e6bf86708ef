# Bug 1311: races, a liar and a return miss their limits at full size

**Open.** A separate review of the promises noted that they had not been run.

The mint is meant to keep its p99 under a second with 300 million spent notes, at 15,000 requests a second, in three cases. [Each has now run twice](../runs/full-size.md), and no answer was wrong.

| case | workload | what is missed |
|---|---|---|
| double spends race | [`peak_races.toml`](../../workloads/peak_races.toml) | The p99 is under a second, but over the workload's 500 ms. |
| a guardian lies | [`peak_liar.toml`](../../workloads/peak_liar.toml) | With another dead, the p99 was over a second in one run. |
| a guardian lacks 50 million notes | [`peak_rejoin.toml`](../../workloads/peak_rejoin.toml) | It is back in time. The mint then falls behind when two others die, as in [bug 1310](bug-1310-peak-through-faults.md). |

`floods.toml`, `thirteen.toml` and the lossy workloads have not run at this size since release 0.5.

**The tests** are those workloads. They need many machines, so CI runs none.
