# Pacing a lane behind full links

## The problem

`thin_links` offers 5,000 requests a second to links of 50 Mbit/s. It must serve 1,400, and answer within 2 s. It served 1,220, and answered in 2.8 s.

At 1,200 a second a guardian's link carries 2,950 bytes for each request served, with headers and votes. So 50 Mbit/s carry **2,100 a second**, or about 2,300 without hints.
We read every server's counters each second, on a copy with a burst of 20 s:

| in the burst | |
|---|---|
| use of the uplinks | about 65% |
| batches fetched although they were on their way | a tenth of all bytes |
| requests ordered twice, after a gateway gave up on one guardian | about 15% |
| votes and reports | 2 Mbit/s |
| with UDP blocked | no better, so QUIC was not the cause |

Links that lose packets while a third idle are being sent bursts. A gateway lets a request in as another ends, and a block ends many at once. Fifty requests, sent to six peers, are twice the link's queue.

## The steps

Single runs of an unoptimised build, two or three at a time on a crowded machine, so trust only the larger differences. Each row adds to the one before. The last column is the mean.

| step | served a second | fetched, Mbit/s in all | requests in flight |
|---|---:|---:|---:|
| gateways choose the guardian with the fewest requests | 1,300 | 30 | 1,500 |
| gateways' new balancing and throttle in place of that | 1,290 | 11 | 1,000 |
| a backlog fades over seconds, where it vanished at once | 1,370 | 1 | 1,040 |
| batches 15 ms apart, no hints while there is a backlog, and twice the allowed queue | 1,520 | 3 | 1,270 |
| the lane is paced at 1.4 times its recent rate | 1,720, and 1,950 in the first 6 s | 10 | 2,260 |
| pacing as it is now, the old allowed queue, and gateways are told of waits beyond 400 ms | 1,390 | 1 | 1,080 |
| the same, beyond 700 ms | 1,680 | 0 | 1,730 |

Pacing took the links to over 90%. But then nobody was busy, so gateways raised their limit until requests timed out. We kept 600 ms, which is also the target of the lane's second window.

## Wrong guesses

- We first blamed the uneven choice of guardians. To mend that alone gained little.
- Telling gateways the backlog itself cost a tenth. It is mostly the time of one lost packet, and no queue.
- With pacing, twice the allowed queue gained nothing (1,730 against 1,680), and nor did a gain that grows four times more slowly.

## What it costs

A lane on a wide link that once looked full, as while TCP starts, is slowed for a second or two. That is why the gain doubles in each 2 s without a queue, and why only a refusal begins the pacing.
After a backlog, timeouts and fetches stay slow for a few seconds more. Where a batch takes over 750 ms to order anyway, gateways hold a paced mint at their lowest limit.

## The whole workloads

One run each, with optimised builds, on 32 cores. Those in one row ran at the same time, which was a mistake where cores were short.

| machine | result |
|---|---|
| AVX2, `f82255d2` | `small_mint` passed, with a p99 of 1,384 ms. **`heavy_loss` failed:** 96.7% served, p50 1,262 ms. `thin_links` met our own time limit after its load, with no verdict |
| the same | **`lossy` failed:** 83.5% served. The generator itself was 1.5 s late |
| IFMA, crowded but at raised priority, `ba788dbd` | `heavy_loss` passed, with a p99 of 879 ms. `thin_links` passed: 1,669 a second in the burst, answers in 1,516 ms, refusals in 48 |

We have not shown that the cores alone explain the failures. Lost packets keep a lane paced, and a slow mint's gateways then stay at their lowest limit.

**A cold start got worse.** While TCP starts, the links look full, and the paced lane reports a wait of over a second. Gateways set a low limit, and raise it slowly.
On separate machines a step to 9,500 a second was served at half for 6 s.
So a lane is paced only if its links are full again 2 s later, and a limit from a cold start rises by 60% a period. A stall of one period sets such a limit too, and no test has overload after one.
With both mends `thin_links` passed: 1,563 a second in the burst, and answers in 1,729 ms. With the second alone and IFMA, `lossy` passed with a p99 of 749 ms.

## Later: slow cores looked like full links

The counters of the runs on separate machines showed lanes that were paced on links with room to spare. In `far_peak`, what a guardian wrote for each request fell from 2,180 bytes to 1,970 once the liar was banned:
the hints were gone. The links had just carried 63 MB/s, and now carried 52. One of the five signers had no idle time and acknowledged late, so the others left out the hints that it needed most. Runs with two dead show the same.

A guardian already took its links for free while its *own* verdicts were slow. That never covers the quick guardians, whose lanes are the largest.

| to tell the two apart | verdict |
|---|---|
| Pace only if the links stay full without a break | No. In `thin_links` too, a guardian turns requests away only every 3 to 10 s. |
| Let a peer report that it is short of cores | Not built. One cheat could then end all pacing. |
| **Pace only while our own cores are under a quarter busy** | Kept. Guardians do alike work, so above that some peer may be at its limit. |

A guardian with one slow core on a thin link now goes unpaced, which cost `thin_links` a fifth of its rate. Its lane's windows still apply.
A `far_peak` cut to 70 s then passed, with a p99 of 861 ms. It also had faster hosts and a new throttle, so we do not know this change's own gain.

## Later: a slow start is no full link

TCP needs half a second to reach a busy lane's rate at 80 ms, and meanwhile leaves a queue of up to 300 ms. That started the lane's window at the mean rate of the last 800 ms, which was nearly nothing.
On separate machines each guardian then turned away 300 to 3,300 requests a second for 2 s. Now no window starts while the last 200 ms have brought over twice the acknowledgements of the 600 before.

With a step from nothing to 9,000 a second at four guardians, on real packets without loss, refusals for `links` fell from 372 to none. That is one run each, and the old throttle at the gateways refused more in the second.
A link that really is full is found about 300 ms later if it was idle before. At 0.1% loss a step is still shed for up to 3 s, rightly: the links carry 6 Mbit/s until they have moved to QUIC.

We left the window as it is at 50,000 a second and more, where it still sheds. There a quorum's backlog was 100 to 470 ms, and TCP sent up to 870 segments again each second.

## Later: `thin_links` failed again

With [the gateways' new limit](one-rule-for-the-limit.md), `6066b5fc` served 1,431 a second in the burst and answered in **2,073 ms,** where 2,000 are allowed.
We suspected the 2 s that a lane waits before it paces, which had already taken the answers from 1,516 ms to 1,729. These are single runs with a burst of 20 s, on 32 Zen 3 cores without IFMA:

| | served a second | answer p99, ms | time taken by other tenants |
|---|---:|---:|---:|
| a lane waits 2 s | 1,281 | 2,228 | 10% |
| it paces at once | 1,472 | 2,032 | 10% |
| and its window starts without allowing for a pause | 933 | 15,270 | 33%, so void |
| it paces at once, and tells gateways of waits beyond 700 ms | 944 | 8,520 | 33%, so void |

So a lane that has carried over 200 kB/s for 4 s now paces at once. A colder one still waits, which keeps the mend for a cold start.

That is only part of the cause. In the burst's first 6 s the worst second fell from 2.5 s to 1.8, but later seconds had 1.3 to 2.6 s either way.
We think that the new limit swings behind full links, since guardians report no wait at all until a batch is 600 ms old. We have not shown that.

**The whole workload still fails.** `13199778` answered in 2,540 ms, on a host that lost 11% of its time to others. Its other limits held.
That is slower than `6066b5fc`, whose host lost 5%. The lane's window also [starts later](fast-lanes.md) since then, and we could not tell the two apart.
The runs that passed all had the old limit. Our six tries on a machine with IFMA were void, at a load of 220 to 420.
