# Bug 1313: the highest rates, and sixteen guardians on thin lines, miss their limits

**Open.** The benchmarks found it. No answer was wrong.

| workload that fails | it asks | it got |
|---|---|---|
| [`top_rate.toml`](../../workloads/top_rate.toml) | 35,000 a second | [a p99 of 1,093 ms](../../docs/benchmarks.md#steady-load) at 20,000, on busy hosts |
| [`scale_out.toml`](../../workloads/scale_out.toml) | 100,000 a second, with workers | [a p99 of 1,098 ms](../runs/where-the-time-goes.md#with-workers) at 60,000 |
| [`sixteen_on_4_mbit.toml`](../../workloads/sixteen_on_4_mbit.toml) | five a second | [a p99 of 1,997 ms](../thin-lines.md) |

Each allows a p99 of 1 s. The links say where the time went.

**The tests** are those workloads. CI runs none.
