# Bug 1318: after minutes of changing partitions, service returned late

**Mended.** [Trials](../security-arguments.md) found it: in 28 of them, service returned 17 to 51 s after the last partition had healed.

**The cause.** Timeouts double while a quorum is heard and nothing is ordered, up to 32 s. They were also the only remedy for a lost message. A lost vote cost a view's timeout, or half a leader timeout until the engine repeated it. A lost request for a block or a batch cost a leader timeout.

**The fix.** Timeouts still grow, but losses no longer wait for them. While the leader timeout is over 2 s and nothing has become final for 2 s, a guardian repeats its votes above the last finalization every 2 s. And a request is repeated after at most 4 s, which is as far as full links raise that timeout. A late answer still counts.
The new timer is the reminder's second: its first repeats one certificate four times a second, which would be too often for up to 39 votes.

| eight seeds, in simulation | seconds until a batch is ordered |
|---|---|
| before | 11, 22, 30, 50, 5, 31, 1, 6 |
| votes are repeated | 15, 1, 13, 1, 47, 10, 7, 1 |
| and requests after 4 s | 2, 5, 2, 3, 2, 3, 4, 3 |

On 100 further seeds the median was 2 s and the longest 9 s. On one seed of another 100, service was back in time, but ordering then [stalled for 15 s more](bug-1620-lost-request-goes-round.md). So the test allows 60 s for all to be delivered. We did not try the requests alone, or run the trials on real processes again.

**The cost.** In a stall each peer gets up to 39 votes every 2 s. If an answer takes over 4 s to cross a link, it may be asked for more often than before. Nothing changes while the timeouts are short, and no message is new.

**What did not show it.** Partitions alone take minutes to drive the timeouts up, and two sides that were drawn anew every 1 or 3 s cost only 0.5 s. So the test loses all votes until the timeouts are at their longest, and only then partitions.

**The test.** ordering: `service_returns_soon_after_partitions_that_began_with_the_longest_timeouts`.
