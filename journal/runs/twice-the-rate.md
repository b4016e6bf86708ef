# Twice the rate: runs on many machines

## The questions

1. Where does a ramp on seven guardians of 8 cores stop, against `1de76c81` on the same machines, and what is full when it does?
   One machine of 32 cores cannot say, since the guardians alone need 56. The smallest set that can has 19 machines of 8 cores: 7 guardians, 5 gateways and 7 for the load.
2. With workers, what stops the mint short of 100,000 a second? The last mends for that have never met separate machines. That takes 21 to 28 workers more, and twice the gateways and load.
3. Do `far_peak.toml` and `working_day.toml` hold at 15,000 a second with packets of 1,500 bytes? That takes 7 guardians, 3 gateways and 3 machines for the load.

## Before the redesign

`bc73ee15` on Zen 5 with IFMA, one run each. Guardians were 80 ms from each other, the gateways and the reserve. The network had BBR and packets of 60,000 bytes, and lost none. Gateways were listed. No answer was wrong.

| ramp | p99 passes 1 s at | most served in 5 s | verifications | a guardian's CPU, µs | stolen from the worst guardian in 5 s |
|---|---:|---:|---:|---:|---:|
| `far_ramp.toml` | 16,100 | 30,000 | 6.5 | 188 | 56% |
| 20,000 to 110,000, with four workers each, 10 gateways and 14 generators | 67,100 | 96,600 | 6.0 | 194 | 20% |

- **The first ramp passed a second with half of all cores idle.** Three guardians were losing about 30% to their hosts. The p99 stayed between 0.8 and 1.6 s up to 30,000, where cores were 85% busy.
  So the ceiling depends on how well the mint avoids a slow guardian, and not only on CPU.
- **With workers, the old stop at 65,000 is gone.** The run failed, since one generator lost 70% of its time and sent late. Guardians' own machines were about 75% busy at the end, and workers 55%.
  The largest waits above the floor were the way from author to verifier (113 ms for 40), the votes (188 for 120) and applying (103 for 40). `tcp_wmem` and `tcp_rmem` were raised to 32 MiB.

## With named verifiers

`far_ramp.toml` on quieter Zen 5 hosts, one run each in turn on the same machines, with 5 gateways and 6 generators. The network was as above, and gateways were not listed. No answer was wrong.

| | p99 passes 1 s at | most served in 5 s | verifications | a guardian's CPU for each served, µs | stolen from the worst guardian |
|---|---:|---:|---:|---:|---:|
| `1de76c81` | 26,400 | 25,500 | not counted | 258 | 14% |
| `bc73ee15` | 34,700 | 33,800 | 5.83 | 206 | 17% |
| `16179515`, which [names verifiers](../naming-verifiers.md) | 35,400 | 39,100 | 5.17 | 191 | 13% |

That is **1.34 and 1.53 times `1de76c81`, where we aim at 2.** Cores were 90% busy, so CPU now sets the rate. Twice 26,400 would be past the roofline of about 50,000 that we reckoned for these machines.
From 36,000 to 42,000 the last build served everything, with a p99 of 1.2 to 1.8 s.

## With parity, and ordering while verifying

`8d04cee1` against `1de76c81` on Zen 5, three runs of each in turn, in thousands a second. The workload and network were as above. No answer was wrong. The first new run failed its check of the generators' lag, at 113 ms.

| | | `8d04cee1` | `1de76c81` | ratio of medians | stolen from the worst guardian, new and old |
|---|---|---|---|---:|---|
| all up | p99 passes 1 s at | 39.8, 34.5, 38.5 | 26.3, 25.4, 21.9 | 1.52 | 10 to 21%; 17 to 45% |
| | most served in 5 s | 38.8, 42.6, 42.3 | 29.3, 29.4, 26.8 | 1.44 | |
| two dead | p99 passes 1 s at | 26.4, 29.8, 28.7 | 20.3, 20.3, 20.5 | 1.41 | 2 to 19%; 4 to 9% |
| | most served in 5 s | 23.9, 28.4, 27.2 | 23.4, 22.1, 23.0 | 1.18 | |
| AVX2 alone, from 2,000 | p99 passes 1 s at | 13.9, 15.7, 15.8 | 9.0, 6.7, 3.3 | 2.3 | 22 to 54%; 38 to 52% |
| | most served in 5 s | 15.4, 16.7, 18.1 | 11.8, 12.3, 11.9 | 1.40 | |

The 2.3 is flattered: the old code cannot avoid a guardian that loses half of its time. With all up a guardian took 183 µs for each request served, against about 250, and each request was verified 5.17 to 5.19 times. In the other runs it was 5.25 to 5.62.

## The peak with loss

`8d04cee1`, which also has parity and orders while it verifies. We drew Zen 4, which needs about 1.7 times as long for a request. The network had CUBIC, packets of 1,500 bytes, 0.1% loss, and 80 ms between all sites. One run each.

| workload | stolen from the worst guardian | result |
|---|---:|---|
| `deposit_rush`, with one gateway and two generators | 51% | Passed. Deposits had a p99 of 2,644 ms, and reissues 711. |
| `far_peak` | 28% | **Failed,** with 74% served and no wrong answer. With all up, most seconds had a p99 of 0.9 to 1.4 s. With one dead it served about 12,000 a second, and with a liar too about 10,000. |
| `working_day`, without its table of round trips | 25% | **Failed.** Every fault took place, but the mint fell behind, and the generators had not finished settling when we ended them. So its answers are unchecked. |

In `far_peak` a guardian took 317 µs for each request sent, and its machine was 85% busy. The machines' tunnel took a tenth of that. The mean wait from author to proposal was 470 ms, and the votes took 334.
