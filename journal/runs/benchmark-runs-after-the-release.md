# Benchmark runs, from `977a911` to `82cada3`

These stood in [the manual](../../docs/benchmarks.md) at `82cada3`. [Those up to the release](benchmark-runs.md) are apart, and
[`runs-on-many-machines.jsonl`](runs-on-many-machines.jsonl) has the reports of the runs across machines.

## The highest rate

Seven guardians, three or four gateways and up to seven generators each had a virtual machine of 8 Zen 5 cores with AVX-512 IFMA. Round trips were 80 ms among guardians and to the gateways.
The network had BBR and packets of 60,000 bytes, and no added loss. The hosts had other tenants, and at times took half of a guardian's time.

Each run is `ramp.toml` cut to 30 s, across machines with `--real-network` and without TLS. The two versions ran in turn on the same machines.
The rate is that of the last second before three in a row with a p99 over 1 s. No answer was wrong.

| reissues a second | `977a911` | `f82255d2` | most served over 5 s: `977a911` | `f82255d2` |
|---|---|---|---|---|
| all seven up | 22,300; 23,300; 20,700 | **35,200; 37,600; 30,500**† | 22,700; 22,500; 22,700 | 38,700; 39,300; 33,100† |
| two killed as the load begins | 14,600; 17,100; 19,400; 17,800 | **none in four runs** | 17,000; 18,900; 19,000; 19,300 | 16,700; 23,000; 21,800; 17,900† |
| IFMA unused | 3,000; 3,000; 3,000 | **16,000; 16,800; 16,900** | 3,600; 3,400; 3,600 | 18,900; 16,800; 19,700 |

† Commit `fd0044a1`.

**A sudden load is partly turned away for 4 to 10 s.** With two guardians killed just then, the p99 never came under a second, on a ramp from 14,000.
[The journal](rate-on-seven-machines.md#in-turn-on-zen-5) has the ramps, and the causes.

These are single runs, with TLS and 300 million spent notes:

| workload | commit | a second | p50, ms | p99, ms | served | result |
|---|---|---:|---:|---:|---:|---|
| `top_rate` | `f82255d2` | 35,000 | 583 | 952 | 99.983% | **failed:** 99.99% must be served |
| `top_rate` | `fd0044a1` | 35,000 | 829 | unanswered | 97.9% | **failed** |
| `top_rate_two_bad` | `f82255d2` | 25,000 | 589 | 11,952 | 99.6% | **failed** |

In the first of these a request took **1.3 ms of CPU in the whole mint:** 1,070 µs at the seven guardians and 240 at the gateways. The guardians sent 13.0 KB for it, and the gateways 5.3.
With AVX2 the busiest guardian took about 410 µs, and the gateways 370.

### With workers

Each guardian had four workers. With 12 gateways and 24 generators, that is 71 such machines. On a ramp, `ba788dbd` served **about 65,000 a second, and 80,000 in its best 5 s,** but not with a p99 under a second.
No machine was more than 60% busy. **`scale_out.toml`, at 100,000, is out of reach.** [The journal](../scaling-out.md) has what stops it.

`fd0044a1` **failed** that workload at 55,000 too, with 98.9% served. A request took 1.7 ms: 350 µs at the cores, 1,020 at the workers and 340 at ten gateways. Guardians sent 11.3 KB for it, apart from their workers' jobs, and gateways 5.6.

With three workers each it served all of 50,000 a second for two minutes, and **an empty guardian caught up on 50 million notes in 24 s.** The p99 was 1,148 ms, which missed the limit of 1,000.

With AVX2 alone, `c2d3a44` and its workers held 15,000 for 30 s, with a p99 of 751 ms.

## With packet loss

These are single runs on one busy machine, with real packets, CUBIC alone, TLS, and gateways 80 ms away. All passed, with IFMA. [The journal](../quic.md) compares the transports.

| workload | a second | loss | p50, ms | p99, ms | allowed |
|---|---:|---|---:|---:|---:|
| `lossy`, with one guardian dead and one lying at the end | 5,000 | 0.1%, and 0.5% for 25 s | 557 | 749 | 1,000 |
| `heavy_loss` | 1,000 | 2% | 673 | 879 | 1,500 |
| `thin_links`, before and after its burst | 1,200 | full links | 460 | 549 | 1,000 |

In its burst `thin_links` served 31% (it must serve 28%), and answered within 1.7 s (2 are allowed).
With AVX2 alone and too few cores, `lossy` and `heavy_loss` [failed](../pacing.md#the-whole-workloads).

## At peak, on separate machines

This is the newest run of each workload at its own rate, with 8 cores for each guardian. Zen 4 hosts need about 1.7 times as long for the curves as Zen 5.
No answer was wrong. [The journal](peak-on-many-machines.md) has the causes of the failures.

| workload | commit | hosts | p50, ms | p99, ms | allowed | result |
|---|---|---|---:|---:|---:|---|
| `peak` | `6d119ab` | Zen 5 | 402 | 548 | 500 | **failed** |
| `peak_races` | `659e978f` | Zen 4 | 447 | 670 | 500 | **failed** |
| `peak_liar` | `6d119ab` | Zen 5 | 390 | 496 | 1,000 | passed |
| `peak_two_down` | `6d119ab` | Zen 5 | 404 | 682 | 1,000 | passed |
| `peak_rejoin` | `6d119ab` | Zen 5 | 445 | 777 | 1,000 | passed: back in 21 s |
| `two_cheats` | `6d119ab` | Zen 5 | 289 | 834 | 2,000 | passed |
| `floods` | `6d119ab` | Zen 5 | 385 | 605 | 1,000 | passed |
| `overload` | `659e978f` | Zen 4 | 572 | 2,695 | 1,000 | **failed:** 20,800 a second in the burst, and 24 s to recover |
| `far_peak`, with packets of 1,500 bytes, CUBIC and 0.1% loss | `b0e74fed` | Zen 4 | 815 | unanswered | 1,000 | **failed:** 13,400 a second with two bad |

## Each worker

![The highest rate with none to five workers](charts/workers.svg)

Four guardians and each of their workers were held to one core of a 32-core Zen 3, and to blst's field, so that the 8 cores left for the gateways and the load were never the limit.
Each bar is one ramp of 30 s by [`lab/workers/measure.sh`](../../lab/workers/measure.sh), with 80 ms round trips. No answer was wrong.

The first worker added 1,000 requests a second, and the next four added 940 on average. **The third and fourth added only 600 and 310.** These runs cannot tell that from noise:
a core's speed varied by 1.4 times between them. With none to five workers, a request took 1,638, 1,357, 1,002, 1,014, 1,111 and 1,101 µs, so all cores were busy at each peak.

## A long ledger

On a quiet 32-core Zen 3, without IFMA, at `c02b97b`, each in one run of [`lab/memory/measure.sh`](../../lab/memory/measure.sh). The ledger's files were dropped from the page cache about once a second.
The seven guardians share those files by hard links, and the virtual disk's host may have cached them.

`long_history.toml` passes, with a billion spent notes, 2,048 MB and 4,000 requests a second (seed 1884409827007973). The largest guardian held 1,667 MB, the p99 was 683 ms, and a restart took 5.4 s.
A guardian read 0.19 pages for each request. With read-ahead and the scrub, the disk gave it 5.6 KB.
`small_mint.toml` passes in 306 MB, with its files in memory (seed 2084744964440411).

The store alone had a billion notes in 48 GB, and 1,304 MB for its index, which is what five billion get of 8,192 MB. For 80 s it did the 200,000 look-ups and 90,000 inserts a second of 15,000 requests, with **1,885 reads a second**.
It opened in 0.9 s. Building its index from the segments took 45 s.

## Outside the curves

```sh
harbormint-lab bench-core workloads/core.toml --gateways 6 --work-dir /dev/shm
```

This runs real guardians on made-up requests, with workers that check nothing. It shows what a guardian needs besides its workers.
Four guardians with 100 million spent notes each held **100,000 requests a second at 35 µs a request**, of which 4 were on the one thread that decides. The p99 was 396 ms.

That is one run of 30 s on a busy machine with 32 cores of Zen 5. Round trips among guardians were 80 ms, gateways had none, and the data was in memory.
[The journal](../the-core.md) says where the time goes.

## Curve work

µs for one retail request on one core, as the least of many jobs: `cargo run --release -p harbormint-crypto --example requests`.
Each cell is for jobs of 1, 20 and 100 requests. `HARBORMINT_CURVE=avx2` or `blst` rules out the faster fields, and a guardian logs the one that it uses.

| | IFMA, on Zen 5 | AVX2, on Zen 3 | blst's field, on Zen 3 |
|---|---:|---:|---:|
| 5 notes | 398 / 68 / 39 | 1,186 / 272 / 149 | 1,344 / 448 / 299 |
| the same with hints | 371 / 53 / 25 | 1,064 / 195 / 69 | 1,157 / 253 / 106 |
| 6 witnesses | 75 / 18 / 13 | 162 / 60 / 46 | 167 / 135 / 117 |
| checking and signing 8 outputs | 94 / 78 / 63 | 327 / 283 / 253 | 917 / 584 / 563 |
| a gateway, with divided shares | 559 / 67 / 38 | 1,543 / 280 / 122 | 2,066 / 470 / 311 |
| the same with plain shares | 436 / 95 / 66 | 1,517 / 402 / 262 | 2,036 / 866 / 704 |

Each is the median of three runs. The Zen 3 machine was quiet, and the Zen 5 one busy. ARM runs blst's field, and has not been timed.

A guardian's threads share real cores, so size it by the last line that the program prints. With all 32 threads doing whole jobs, a request took a thread 133 to 155 µs with IFMA, and 476 to 645 with AVX2, in three runs each.
