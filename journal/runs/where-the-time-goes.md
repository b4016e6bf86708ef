# Where the time goes

## The questions

1. At full size, do guardians compute, send, use their disks or wait? What are the slowest requests waiting for? Seven guardians of 8 cores need 56, so one machine cannot say. It takes 18 machines.
2. Is it the small packets that make `far_peak.toml` fail? That takes 15 machines, with packets of 1,500 bytes.
3. On the final code: how far is it from `1de76c81` and from the first version, does the peak hold through faults and upkeep, and what stops a mint with workers? The last takes about 60 machines.

## Before choosing what to speed up

`d84de7a4` on virtual machines of 8 cores, one run each. We drew Zen 3 and Zen 4 without IFMA, so this is the AVX2 field. Guardians were 80 ms from each other, the gateways and the reserve, and members used TLS. No answer was wrong.
The ramp is `far_ramp.toml` from 2,000 to 27,200 a second, with packets of 60,000 bytes, BBR and no loss. The peak is `far_peak.toml` cut to 70 s, 8,000 a second and 3 million spent notes, with packets of 1,500 bytes, CUBIC and 0.1% loss.

| | ramp, under its ceiling | ramp, past it | peak, all up | peak, one dead and one lying |
|---|---:|---:|---:|---:|
| served a second | 12,100 | 15,100 | 8,000 | 8,000 |
| the limit of the cores | 24,900 | 24,900 | 24,900 | 17,800 |
| the typical request, ms | 514 | 2,064 | 602 | 1,217 |
| the slowest 1%, ms | 655 | 13,959 | 776 | 1,815 |
| the limit of the network, ms | 320 | 320 | 320 | 320 |
| the median guardian: computing | 65% | 80% | 54% | 63% |
| in the kernel, which is mostly sending | 14% | 13% | 15% | 12% |
| waiting for its disk | 0% | 0% | 0% | 0% |
| stolen by its host | 0% | 3% | 6% | 0% |
| idle | 18% | 1% | 23% | 20% |
| the slowest guardian: stolen, and idle | 0%, 14% | 3%, 0% | 32%, 16% | 23%, 2% |

Latencies are the medians over the seconds of each spell, with any tries that were turned away. The machines' shares are from `/proc/stat`. Their tunnel took 5 or 6% of each, mostly in the kernel.

**The limits.** A request is verified and signed by five guardians. That job took [450 µs on Zen 3](../guardian-cpu.md#the-field-on-avx2) with all threads busy, so seven machines of 8 have room for 7 × 8 / (5 × 450 µs), and five for 8 / 450 µs.
The network's limit is eight ways of 40 ms.

**What it says.**

- The machines are busy, so each must be given less to do. Past the ceiling the curves take about 65% of a guardian's machine, and no other function takes 2%.
- Small packets are not the cause. No function of QUIC or of parity takes 0.3%.
- At half of its highest rate a guardian is already three quarters busy, since its jobs are small: 675 µs for each request served, against 487 over the ramp.
- With one dead and one lying, the other five are all needed. The last requests were last because one of those lost a quarter of its time to its host, and had no idle core left.

### With workers

`scale_out.toml` on `d84de7a4`, cut to 50 s at 60,000 a second, on Zen 5 with four workers for each guardian and listed gateways. One run.
Every request was served, with a p50 of 648 ms. It **failed** with a p99 of 1,098 ms, where 1,000 are allowed. The busiest guardian and its workers took 227 µs a request.

## On the final code

This is `4211c6ef` in the five seconds under the ceiling of the third `far_ramp.toml` with all seven up, which is the median of three. `cargo xtask figures` draws these tables from its report.
[The manual](../../docs/benchmarks.md#the-highest-rate) has the machines, the rate beside its limit, and [each step](../../docs/benchmarks.md#where-the-time-goes) beside its floor.
That floor is seven ways of 40 ms and not eight, since a batch is ordered while it is verified, and one way less if the leader is the author.

<!-- figures guardians ramp-final-3 -->

| ms until a guardian | how many | floor | half | 90% | last | last, p99 | mostly last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| has the batch | 4.0 | 80 | 147 | 159 | 180 | 331 | guardian-3 (32%) |
| has verified it | 4.0 | 80 | 206 | 225 | 261 | 473 | guardian-3 (29%) |
| has the final block | 7.0 | 194 | 436 | 465 | 483 | 660 | guardian-1 (58%) |
| has applied the block | 7.0 | 234 | 478 | 516 | 547 | 739 | guardian-1 (55%) |
| has replied | 5.4 | 234 | 485 | 513 | 541 | 970 | guardian-3 (34%) |

<!-- end -->

<!-- figures machines ramp-final-3 -->

| machine | computing, % | kernel, % | others, % | disk wait, % | stolen, % | idle, % | threads waiting | sent, Mbit/s | disk busy, % | fsync, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 gateways | 20 | 7 | 9 | 0 | 17 | 46 | 0.4 | 302 | 3 | 1.4 |
| guardian-0 | 69 | 8 | 8 | 0 | 2 | 12 | 5.0 | 608 | 15 | 0.6 |
| guardian-1 | 44 | 9 | 4 | 1 | 26 | 17 | 5.3 | 449 | 26 | 0.7 |
| guardian-2 | 59 | 8 | 6 | 1 | 8 | 18 | 5.1 | 474 | 19 | 1.4 |
| guardian-3 | 50 | 9 | 5 | 1 | 17 | 18 | 5.5 | 418 | 26 | 2.1 |
| guardian-4 | 63 | 6 | 6 | 0 | 1 | 23 | 4.1 | 457 | 8 | 2.9 |
| guardian-5 | 64 | 7 | 7 | 1 | 4 | 16 | 4.8 | 419 | 15 | 1.1 |
| guardian-6 | 63 | 6 | 7 | 0 | 0 | 23 | 3.6 | 440 | 8 | 0.6 |
| 5 generators | 13 | 8 | 5 | 0 | 41 | 34 | 0.6 | 103 | 1 | 4.2 |

<!-- end -->

<!-- figures slowest ramp-final-3 -->

| the slowest 1% lost most at | waiting for | requests, of 16 | ms over the median | its busy, % | stolen, % |
| --- | --- | --- | --- | --- | --- |
| author to proposal | guardian-2 | 5 | 161 | 73 | 4 |
| proposal and two votes | guardian-2 | 5 | 120 | 83 | 4 |
| author's job and batch | guardian-1 | 3 | 133 | 61 | 25 |
| last verifier's job | guardian-4 | 1 | 199 | 80 | 0 |
| last verifier's job | guardian-1 | 1 | 160 | 56 | 26 |
| author's job and batch | guardian-3 | 1 | 93 | 66 | 18 |

<!-- end -->

**What it says.**

- The typical request took 592 ms on a floor of 274, and the rate was 35% of the roofline of the fastest machine. So we are not within twice either limit.
- Guardians computed for 44 to 69% of the time, and were still 12 to 23% idle. Kernel and tunnel together took 12 to 16%, and the disk nothing. Four or five threads waited for a core on average, so work comes in bursts.
- The long tail among guardians is short: the last applies a block 31 ms after the sixth. In over half of the requests that was guardian 1, which lost a quarter of its time to its host.
- The slowest 1% lost 226 ms, evenly over the author's job, the wait for a proposal and the votes. Ten of those 16 are put down to guardian 2, which was neither full nor robbed. A block that waits for a slow fifth vote counts against its leader, so this does not show who was slow. Five waited for the two guardians that lost most to their hosts.
- The generators lost 41% of their time to their hosts, which is probably why other ramps failed their check of lag.
