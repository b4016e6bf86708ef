# Bug 1319: cheats and floods can take the slowest requests over a second

**Open.** Separate reviews and the benchmark found it. [Limits](../../docs/limits.md#what-attacks-can-cost) has what each attack costs. No answer is wrong.

**The causes.** A leader is excused for a while, [so that an honest one keeps its term](bug-71-leader-blamed-for-vouchers.md#what-it-cost). A cheat can use that to hold a lane back for 1.4 s, again and again. Its own lane and its requests for old blocks are served as an honest guardian's would be, so they can take half of the cores, or fill a link.

**The tests.** ordering: `a_censor_that_keeps_its_term_has_no_batch_take_a_second` is expected to fail. [`floods.toml`](../../workloads/floods.toml) at 15,000 a second has failed with a p99 of 1,274 ms, and passed on another commit. CI does not run it.
