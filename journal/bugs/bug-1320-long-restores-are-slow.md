# Bug 1320: a restore of a long past takes minutes

**Open.** It is what [bug 1124](bug-1124-restore-never-ends.md#what-it-costs-and-what-is-left) leaves. The restore ends, with the right balance.

**How it shows.** A browser takes half a minute or more for thousands of notes, and either wallet takes minutes after tens of thousands of payments. With 30,000 unclaimed locks it takes about 50 minutes.

**The cause.** Each unclaimed lock and each payout account takes a call, and a gateway allows an address ten a second by default. The browser's time has not been traced.

**The time grows in proportion.** Each wallet below had paid one payroll of locks to 24 payees, none of them claimed. It was restored in one try at a local mint of four, through a gateway with `--rate-limit 100000`. Each figure is of one run, with a load of 60 to 600 on the machine's 32 cores, so CPU time is the better measure.

| payments | command line | its CPU | library with `NodeStore` | its CPU | its calls |
|---|---:|---:|---:|---:|---:|
| 3,000 | 11 s | 6 s | 97 s | 81 s | 3,368 |
| 30,000 | 89 s | 55 s | 840 s | 811 s | 33,151 |

With `MemoryStore`, which copies the whole purse at each write, the larger restore was stopped after 29 minutes.

**The test.** wallet: `a_restore_does_not_take_a_call_for_each_unclaimed_lock` counts the calls, and is expected to fail. No test or workload shows a browser's time.
