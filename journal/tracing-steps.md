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
