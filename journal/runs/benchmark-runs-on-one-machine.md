# The closing runs on one machine

[The manual](../../docs/benchmarks.md) had the figures, and its reports have the seeds. [`benchmark-runs-on-one-machine.jsonl`](benchmark-runs-on-one-machine.jsonl) has the runs that they replaced.
No answer was wrong. No failed workload was repeated on the same commit, but for the three planned runs at 15,000.

The Zen 3 runs had a fresh machine for each series, which ran nothing else. Its host still withheld from none to a third of the CPU, and that changed within minutes.
The Emerald Rapids machine was idle before each run.

## What each failure looked like

None has been traced to its cause. The last column is a guess.

| run | what was seen | perhaps |
|---|---|---|
| `one_machine` at 15,000, the first | It was late from the start, and served about 13,000 a second. A request took 2.2 ms, which makes 33 cores. | Slower cores: the next two runs needed 1.7 and 1.6 ms. Or overload costs that much more. |
| the second and third | The p99 was under 0.9 s except in seconds 36 and 37, where both runs had 1.2 to 1.5 s. | Work that falls due after so many requests, such as a checkpoint, with no core to spare. Look here first. |
| `lossy` with AVX2 | It was overloaded before any fault. The mint wanted 24.5 cores, besides the load and the imitated network. | The machine is too small. It passes with IFMA. |
| `thin_links` | Only the answers in the burst were late: 2,073 ms at `6066b5fc` with 5% stolen, and 2,540 at `13199778` with 11%. | The gateways' limit swings behind full links. Pacing sooner did not mend it. |
| `lossy_rejoin` | 27% was stolen. The p99 had reached 1.7 s before the guardian came back, was 2.5 s while it caught up, and 0.6 s afterwards. | Too few cores. The run cannot tell whether catching up slows the others. |
| `tight_memory` | 13% was stolen. The first 32 s were overloaded, and the rest had 0.5 s, but for 1.3 s at the pause. Memory held, with 14 MB to spare. | A cold start at 4,000 a second on four slow cores each. |
| `workers` | 11% was stolen. The p99 was about 1.1 s both before the first fault and after the killed guardian came back. | Too few cores. |
| `long_history`, cold | 1% was stolen, and it was slow from the first second: p50 696 ms, against 441 with the cache. At `c02b97b` the cold run's p99 was 683. | A slower disk on that host, or a regression. The two commits have not run in turn. |
| a billion notes at 2,000, cold | 11% was stolen. Only seconds 46 to 51 were late. | The host. |
| an idle mint | One run took 0.86% of a core, and one 1.04%. | The target of 1% lies within the spread. |

## Each worker

| series, each on its own machine | stolen, % | highest rate with 0 to 5 workers | µs for a request |
|---|---|---|---|
| `4f607216` | 0, then 6 to 30 | 934; 1,610; 2,570; 3,410; 3,730; none | 1,200 to 1,430 |
| `2ee675b5`, with 4 and 5 only | 0 and 4 | 6,130; 4,550 | 912 and 1,062 |
| `2ee675b5`, in the manual | 1 to 2 | 934; 1,910; 2,640; 3,920; 4,600; 5,180 | 1,030 to 1,390 |

Taking the run with the least stolen for each size was a mistake: it mixed two machines, and made the fourth worker add 2,720.
A sixth of a core's speed is as much as the fifth worker can add. It takes several runs of each size in turn, on a steady host, to settle the rule of 80%.

## Three versions

They ran in turn on one machine with nothing stolen, and the medians were 719, 791 and 5,550 a second. The newest of them was `4f607216`.
The final commit ran once, later and by itself, and was no slower.
