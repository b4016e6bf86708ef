# Bug 1317: a sudden load, a slow disk or a silent gateway costs seconds

**Open.** The benchmarks and the simulations found these three. Each passes unaided.

| when | what it costs | why |
|---|---|---|
| the load steps from idle to nearly the highest rate | a p99 of 1.5 to 1.7 s, [for two seconds](../ordering-while-verifying.md) | An idle gateway's sessions had no earnings. They now [borrow](../first-seconds.md#loans), which ended the delay at a small scale. It was not run again near the highest rate. |
| a disk that every quorum needs turns slow | a stall of up to a second | Timeouts must first grow to what that disk needs. |
| a gateway falls silent | 2 s for `balance`, and for a payment if it is the only gateway. `pay-many` and a shop wait 10 s once. | [A probe](../a-vanished-gateway.md) needs a second gateway to compare with, and only single payments send one. |

**The test.** ordering: `a_needed_disk_that_turns_slow_costs_no_more_than_a_dead_leader` is expected to fail. The other two have no test, and no workload measures them.
