# Bug 1481: with two bad guardians, the slowest requests seemed to take longer than in release 0.5

**Not confirmed.** A comparison with release 0.5 suggested it. [The runs](../runs/real-wallets.md) have the details.

**How it shows.** `two_bad.toml` at 15,000 a second had a p99 of 6,697 ms, 1,078 ms and unanswered, where 0.5 had 2,073, 870 and 964. At 0.55 of that rate it had 652 ms against 594.

The hosts took 15 to 29% of the worst guardian's time in the first three pairs.

**The question for separate machines.** Is the new code slower than 0.5 at all, once the order of the runs and the hosts are allowed for? Seven guardians, four gateways and four generators of 8 cores are to run four pairs, in the order ABBA, at a rate that leaves the guardians a quarter of their time.

**The answer.** These ran at 12,000 a second, with IFMA, shared connections and 80 ms between guardians, in the order of the rows. The new code is `45cb23ce`. No answer was wrong.

| version | p50, ms | p99, ms | busiest guardian, µs | gateways, µs | stolen from the worst guardian, % |
|---|---:|---:|---:|---:|---:|
| new | 386 | 561 | 302 | 333 | 13 |
| 0.5 | 386 | 524 | 281 | 327 | 18 |
| 0.5 | 392 | 590 | 289 | 331 | 14 |
| new | 374 | 496 | 282 | 335 | 7 |
| new | 458 | 705 | 285 | 363 | 41 |
| 0.5 | 474 | 846 | 301 | 340 | 47 |
| 0.5 | 449 | 671 | 318 | 326 | 37 |
| new | 559 | **1,077** | 283 | 380 | 52 |

The new code had the worse p99 in two pairs of four, and the median p99 is 633 ms against 630. In both versions the p99 follows the stolen time. So we take the earlier difference for the hosts', although 15,000 a second was not run again. That the rate is not held on busy hosts is [bug 1310](bug-1310-peak-through-faults.md).
