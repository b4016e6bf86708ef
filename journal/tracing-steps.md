# Tracing a request's steps

## The problem

The benchmark told how long a member waits, and not for what. [What loss costs](quic.md#later-what-loss-costs-at-the-peak) had to be reckoned, and a prototype that did
trace it had 25 probes, a global lock and a script of its own. Every change to the wait needs the same answer, so the trace is now part of each report, beside the floor.

## The options

| | why not, or why |
|---|---|
| Histograms in the metrics | A histogram of each stage cannot tell which guardian a request waited for, so the stages do not add up. |
| Events of `tracing`, in the log | Our first plan. The log's caller waits until its line is written, which would add a thread's wake-up to each step. And `HARBORMINT_LOG=trace` would turn it on. |
| Probes on batches, as in the prototype | About 2,500 lines a second at any load, and the report must know how lanes make blocks. |
| **Ten probes on requests and blocks, with a file of their own** | Only two are in `ordering`, and neither knows how votes work. |

A request's id decides whether it is in the sample, so processes agree without talking. The benchmark sets the sample to about 2,000 requests whatever the rate.
A probe puts 40 bytes in a queue, which a thread writes ten times a second. While the trace is off, a probe is one load.

The floor is worked out for each traced request, from its author and its leader, so it holds for uneven round trips too. At 80 ms everywhere it is seven ways, or 280 ms, and one more with a far reserve.

## What it costs

Seven guardians at 4,000 retail reissues a second, 80 ms from each other and from the gateways, on real packets without loss. One quiet 32-core EPYC, runs of 12 s in turn.

| | p50 / p99, ms | a guardian's CPU, µs a request | the gateways' |
|---|---|---|---|
| without the probes | 528 / 586, 554 / 662, 533 / 598 | 691, 693, 697 | 519, 525, 526 |
| with the trace on | 527 / 586, 526 / 588, 547 / 671 | 685, 678, 687 | 526, 515, 528 |

So it costs nothing that we can measure.

## What it shows

Mean ms on that machine. The first two columns are the run with the median total, of three at 4,000 a second. "Loss" is 0.3%, with one guardian dead and one lying.
The last is one run of `far_reserve`, with a million spent notes in place of 30. It **fails,** with a p50 of 632 ms and a p99 of 817.

| step | floor | no loss | loss | `far_reserve` |
|---|---:|---:|---:|---:|
| gateway to author | 40 | 46 | 56 | 53 |
| author's job and batch | 0 | 49 | 61 | 49 |
| author to verifier | 40 | 45 | **80** | 63 |
| last verifier's job | 0 | 55 | 80 | 59 |
| wait for a proposal | 40 | 51 | 60 | 50 |
| proposal and two votes | 120 | 143 | **165** | 160 |
| fsync, reserve, apply | 0, or 40 | 6 | 5 | 48 |
| signing and bulletin | 0 | 2 | 3 | 3 |
| t-th reply | 40 | 46 | **107** | 82 |
| gateway's job | 0 | 39 | 39 | 32 |
| **all** | **280, or 320** | **481** | **657** | **597** |

- A far reserve now costs 43 ms, which is its floor. It cost 145 in `1de76c81`.
- Loss and the two faults cost 176 ms, most of it on three steps that cross links. [Parity](parity.md) is meant for that.
- The three jobs take 140 ms on this processor, which needs more than twice as long for a request as the Xeon of earlier runs.

The same calls found two things that the workloads do not ask:

- **A step from idle to 4,000 a second at 0.3% loss collapses** on this machine, where that rate takes two thirds of the cores. In all six runs of 8 s the p99 was 9.6 s or more, 0.1 to 4.4% had no answer
  by the end, and each request was verified 7 to 8 times. Reached by a ramp, the same rate has a p99 of 0.85 to 1.0 s.
- Seven guardians on 2 Mbit/s at 1% loss, with five requests a second, had a p50 of 4 s. Their links dropped 13% of all packets. One run.

## Later: tails, machines and the slowest

Means could not say whether machines were busy, one was slow, or all waited. The report now has quantiles, the spread among guardians, each machine's seconds, and a cause for each of the slowest 1%.
[Where the time goes](runs/where-the-time-goes.md) has such tables.

| choice | why |
|---|---|
| 10,000 traced requests, where there were 2,000 | The last 5 s of a ramp would have had two or three in their slowest 1%. They now have about a dozen, which is still few. A guardian's results grew to about 4 MB. We did not time the larger trace. |
| The benchmark reads `/proc` itself | A script beside it has no common clock with the trace, and cannot tell our processes from a tunnel. |
| "Others" is what is left of the busy time | Short-lived processes would escape a list. The kernel samples the machine's time and counts a process's exactly, so a point or two can move between columns. |
| One timed fsync a second | `/proc/diskstats` times only flushes, without the journal's write, and a virtual disk may have none. A probe in the log would see only guardians. |
| Only verifiers tell when a batch came | The others would have to hash each request for the trace alone, and so change what is measured. |
| A ramp's window is automatic | The ceiling is known only afterwards, and the mean of a whole ramp mixes an idle mint with an overloaded one. |

**A wrong guess:** that a step's excess belongs to the guardian at which it ends. With one guardian's link slowed by 200 ms, the table named the two verifiers that waited for its batches.
A batch or block that most guardians got late is now put down to its author or leader. That is still a rule of thumb: a block that waits for a slow fifth vote is put down to the leader.

### Drawing the figures

An earlier tool also ran the measurements, and kept a trimmed line of each. We kept its charts. Reports are now kept whole, at 2 to 30 KB compressed, so that a new question needs no new run.
It is in Python, which the tests need anyway, so a new report needs no build. The price is that the ceiling's rule is written twice, since old versions report none. Drawing fails if the two disagree on any report.
