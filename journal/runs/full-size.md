# Races, a liar and a return at full size

**The question.** With 300 million spent notes and 15,000 requests a second, does the mint answer rightly and within its limits while double spends race, while a guardian lies, and while one catches up on 50 million notes?
One machine of 32 cores cannot say: seven guardians need 56 cores and 100 GB of ledgers. The smallest set-up has seven guardians, four gateways, a reserve and five generators.

**The answer.** No answer was wrong in any run, and **no run met all of its workload's limits.** Races keep the slowest 1% under a second. A liar and a dead guardian do so only if no guardian loses much time to its host. A guardian returns in under 20 s, but the mint does not then hold the rate with two others dead.

The machines had 8 cores with IFMA, and were 80 ms from each other. Members shared connections. Each set of three runs had its own machines. "Stolen" is the most that a guardian lost to its host.

| workload | commit | p50, ms | p99, ms | answered in time | stolen, % | result |
|---|---|--:|--:|--:|--:|---|
| `peak_races` | `f8b3dff4` | 530 | 799 | 100% | 23 | **failed** its own limit of 500 ms |
| `peak_races` | `45f61b34` | 533 | 749 | 100% | 37 | **failed** the same |
| `peak_liar` | `f8b3dff4` | 457 | 640 | 100% | 11 | **failed by our mistake:** we stopped the reserve before the generators had read its journal |
| `peak_liar` | `45f61b34` | 557 | 1,112 | 100% | 25 | **failed** its limit of 1,000 ms |
| `peak_rejoin` | `f8b3dff4` | 507 | unanswered | 97.7% | 24 | **failed.** The guardian served after 19.2 s, and slowed nobody. |
| `peak_rejoin` | `45f61b34` | 539 | unanswered | 94.9% | 34 | **failed.** It served after 18.4 s, while requests took 1.23 times as long. |

A third set of machines had no IFMA, and we gave it back unused.

## Where the time goes

This is the first run of the races, in ms. The floor counts the round trips that guardians need among themselves.

| step | floor | p50 | p90 | p99 |
|---|--:|--:|--:|--:|
| gateway to author, and its job and batch | 0 | 105 | | |
| author to proposal | 35 | 86 | 145 | 205 |
| proposal and two votes | 120 | 161 | 203 | 268 |
| fsync, reserve and apply | 0 | 50 | 81 | 97 |
| signing, the t-th reply and the gateway's job | 0 | 67 | | |
| all, at the gateway | 155 | 487 | 587 | 683 |

Half of the guardians had applied the typical request's block after 404 ms, 90% after 418, and the last after 429. Guardians computed for 35 to 55% of the time, spent 13 to 17% in the kernel and the tunnel, and idled for 24 to 34%.
Of the slowest 1%, two thirds waited for the one guardian that lost 29% of its time to its host.

- **In the first return,** the p99 stayed under 800 ms in each second that we read, until two guardians died. The rate then fell to 8,000 to 11,000 a second within 20 s. Each of the five that are left must verify and sign everything, and one of them had only three quarters of its time. That is [bug 1310](../bugs/bug-1310-peak-through-faults.md).
- **In the second run with a liar,** the slowest 1% lost about 650 ms in the gateways' own jobs, at all four. The liar gave 382,799 wrong shares, against 51,424 in the first run. We suspect that gateways use its shares when an honest guardian is slow, but have not shown it.
