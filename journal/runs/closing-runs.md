# The closing runs on many machines

## The questions

With two guardians killed as the load begins, the mint served less than `977a911` ([earlier runs](rate-on-seven-machines.md#in-turn-on-zen-5)). Do the changes to shedding mend that, and what do they cost with all up and in overload?
One machine of 32 cores cannot say: the five guardians alone need 40. The smallest set that can has machines of 8 cores: 7 guardians, 4 gateways and 6 for the load.

Was it the gateways' limit that [stopped workers at 65,000](../scaling-out.md#after-the-mends)? That takes 7 guardians, 21 workers, 8 gateways and 12 for the load. And does `far_peak.toml` now hold with two bad?

The same 17 machines must also say whether the `top_rate` and `peak` workloads, and floods at 15,000, hold on the last code.

## Two trials whose reports were lost

Both had [the new limit](../one-rule-for-the-limit.md). Only these notes survive, so no document rests on them.

| run | note |
|---|---|
| a ramp with two dead | The p99 stayed under a second past 31,500. `977a911` reached 21,100. |
| `overload` | Passed, with a recovery of 5.0 s. |
| `top_rate` | **Failed** with a p99 of 1,121 ms, all from the first 3 s, and served 100%. Gateways were unlisted by mistake. |
| 3 workers each | Served 60,000 to 70,000, and 76,700 in its best 5 s, but never with a p99 under a second. Guardians shed for `links`, and did curve work on their own threads. |

## Trials before the last mends

[runs-on-many-machines.jsonl](runs-on-many-machines.jsonl) has these reports. All ran on Zen 5 with listed gateways, but for `2-far60` on Zen 4.
The short ones are cut from the workload named, and most have 3 million spent notes. "Stolen" is the share of its time that the worst guardian lost to its host.

| run | commit | what | stolen | result |
|---|---|---|---:|---|
| `1-top_rate` | `6066b5fc` | | 44% | **Failed,** with 98.8% served. Six guardians did the work of seven. |
| `1-top_rate_two_bad` | `6066b5fc` | | 27% | **Failed,** with 90.7% served. It fell to 18,500 once the slow guardian was one of the last five. |
| `1-up` | `6066b5fc` | a ramp | 16% | 35,200 |
| `1-dead` | `6066b5fc` | a ramp with two dead | 9% | 29,300 |
| `1-races20-A` | `6066b5fc` | `peak_races`, with gateways 80 ms away by mistake | 32% | **Failed:** a p99 of 742 ms, where 500 are allowed |
| `1-races20-B` | a trial build | the same with smaller jobs | 29% | **Failed:** 615 |
| `1-races20-C` | a trial build | the same with a sixth signer | 31% | **Failed:** 575 |
| `1-races20-old` | `977a911` | the same | 25% | Void: see below. The p99 was 1,283. |
| `1-near-races-rest0` | a trial build | `peak_races`, with gateways next door | 30% | **Failed:** 541 |
| `1-near-races` | a trial build | the same, and a slow signer rests | 15% | **Failed:** 514 |
| `1-near-races-extra` | a trial build | that, with a sixth signer | 18% | **Failed:** 540 |
| `1-bad35` | a trial build | `top_rate_two_bad`, and the banned liar is still asked | 19% | **Failed:** a p99 of 8.9 s |
| `1-bad35-liar0` | a trial build | the same, and it is not | 9% | Passed: 675 ms |
| `1-floods80` | `ef84e8b6` | `floods` at 15,000 | 12% | **Failed** by one stall of 1.4 s, which made the p99 2.2 s. |
| `2-far60` | `ef84e8b6` | `far_peak` | 15% | **Failed:** a p99 of 1,346 ms, with all served. Its first 6 s were slow. |

We ended a cut of `peak` before its load, and one `overload` before its report, to save time.

**`1-races20-old` reported 9,016 wrong answers.** All were answers that never came, and none was false. Racers are today's direct clients, and got no shares from guardians of `977a911`.
The upgrade puts guardians first, so it never has that mix. On one machine, that pairing answered 0 of 38 races, and the benchmark of `977a911` itself 35 of 35. The benchmark now refuses the pairing.

**The stall came a second after the floods had ended.** The flooder's lane then had 270 batches ordered at once, and applying them waited 1.1 s for 33,000 pages.
We suppose that they held members' requests which other lanes had accepted and sealed meanwhile.

**Stolen time needs no mint.** One machine lost 44% as a guardian, and 42% under a plain loop that slept for 200 µs about every millisecond.
We [had suspected](rate-on-seven-machines.md#in-turn-on-zen-5) our own code. The loss also moves between machines within minutes.

## The last code

Each workload ran once, and none was repeated. Four federations of 14 to 17 machines ran side by side on Zen 5, which costs what one would in four times as long. Later sets drew Zen 4.
Of 34 machines for guardians, we gave up the 6 that lost most under that loop before the first run, and of each later 9 we gave up 2. Gateways were listed. No answer was wrong.

[Benchmarks](../../docs/benchmarks.md) has the figures, and its folder the reports. The lines that they replaced are in [runs-on-many-machines.jsonl](runs-on-many-machines.jsonl).
`overload`, `peak_rejoin` and the runs on Zen 4 are of `2ee675b5`. The rest are of `13199778`, which lacks one mend in fetching batches.

### Ramps

| in turn | rate | stolen, % | `977a911` | stolen, % | ratio | wanted |
|---|---|---|---|---|---:|---:|
| all up | 35,000; 34,100; 33,900 | 35; 27; 29 | 23,400; 23,300; 24,500 | 15; 15; 14 | **1.46** | 2 |
| two dead | 20,900; 34,000; 29,500 | 8; 17; 10 | 20,900; 20,300; 20,800 | 11; 10; 9 | **1.42** | 1.6 |
| AVX2 alone, on Zen 4 | 9,070 | 61 | 1,790 | not kept | 5.06 | 3 |

**Both ratios with IFMA are missed.** A request costs the busiest guardian 186 µs against 313 with all up, and 211 against 345 with two dead. So CPU time allows only 1.7 and 1.6 times, and the most served is 1.6 and 1.7 times.
The rest is latency: pooled jobs wait longer, and five signers wait for the slowest. With all up, the new code's worst guardian also lost twice as much to its host in each pair, and it was a different one each time. We do not know why.

Two dead are no longer worse than in `977a911`. The 20,900 came from 3 s in which one of the five lost 35 to 46%. That run then held again until about 30,000.

### Workloads

`top_rate_two_bad`, `peak`, `peak_liar`, `peak_two_down`, `two_cheats` and `floods` at 15,000 passed.
The floods' strangers had one address. **The trial's stall is not mended:** this run's longest was 441 ms, and its p99 was 1.3 s in one second as the floods ended.
With AVX2 alone, two workers each held 15,000 for 30 s, with a p99 of 603 ms. That run had TLS, gateways next door and 3 million spent notes.

| failed | by | cause |
|---|---|---|
| `top_rate` | 95.5% served | 35,000 is the ramps' limit, so it has no slack. Two guardians lost 20 to 40% for most of a minute, and each request [was verified six times](../one-rule-for-the-limit.md). |
| `peak_races` | a p99 of 509 ms, for 500 | Quiet seconds have about 450. They had 520 to 650 while one guardian or another lost 25 to 45%. |
| `peak_rejoin` | a slowdown of 1.15, for 1.1 | It was back in 19 s. The p99 was about 365 ms in most seconds before, and 400 to 520 in the first ten of the fetch. We did not find what waits. |
| `overload` | refusals took 256 ms, for 100 | They took 23 to 92 ms for 21 s. In the last 9 s one gateway lost half of its time. The burst was only 1.4 times the highest rate, where the file means twice. |
| `far_peak`, on Zen 4 | a p99 of 1,466 ms, for 1,000 | All was served, but the first 4 s served under a fifth of their load, and working that off took 20 s. Even afterwards, three seconds in five had a p99 over 1 s. |

In `far_peak`, guardians were 74 to 80% busy. Ordering took 340 ms where `peak` took 200, and verifying 95 where it took 22. We never drew Zen 5 for it, so we cannot part the loss from the slower processor.

### Not run

**`scale_out` was not run on the last code,** nor an empty guardian at half its rate. So [the mends for workers](../scaling-out.md#what-held-it-at-65000) are untried on many machines.
To save machine time, we started its workers last. Too little of our allowance was left by then to add 28 machines, or 14. It should have come first, and the trials should have been shorter.

AVX2 alone has one pair of 20 s where we wanted three, with a gateway and a generator on each of four machines. Our script then hung twice, which used up the rest.
