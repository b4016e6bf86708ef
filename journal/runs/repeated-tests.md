# Repeating the tests that are newer than `8c260d9b`

**The question.** One test [failed by chance](../bugs/bug-1470-abort-of-an-ended-transaction.md) in CI, and many of the newer ones had been run only a few times. Do others fail now and then?

They were run six at a time, each in its own namespaces as in CI, at a load of 30 to 300 on 32 cores. The aim was 20 runs of each, and time ran out before that. **None failed by chance in about 4,800 runs.** Ten clean runs do not rule out a test that fails once in twenty.

| tests | how many | runs of each: least, median |
|---|---|---|
| added or changed up to `017f9509`, on that product: the federation's, with eight older ones of the mirror | 63 | 8, 17 |
| the same: the command-line wallet's and the shop's | 57 | 6, 12 |
| the same: Python | 39 | 4, 15 |
| the same: files of browser tests | 11 | 11, 20 |
| the same: the web wallet's files for Node, whose time is simulated | 14 | 3, 5 |
| added or changed up to `920cc042`, on that product: the wallets', the shop's, the benchmark's and Python | 36 | 2, 5 |
| the same: the door's, and the HTTP server's under a crowd | 11 | 20, 20 |

The tests of the first five rows were not repeated on the later product. Nor were the probe and the campaigns, which CI does not run.

One test failed every time. `a_member_outlasts_a_flood_from_many_addresses…` polled 2,000 channels without yielding, and after 128 answers Tokio's budget has each say that it still waits. The test now polls them outside that budget.

**A wrong guess.** A shop with no fee may merge notes when it starts, so tests that read its exact spendable balance just then looked unsafe. Four restarts, after sales and payouts, showed no dip in that balance, and those tests are unchanged.
