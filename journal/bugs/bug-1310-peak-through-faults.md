# Bug 1310: 15,000 requests a second are not held through faults

**Open.** [The benchmarks](../../docs/benchmarks.md#steady-load) found it, with seven guardians of 8 cores on busy shared hosts. No answer was wrong.

| workload that fails | served | |
|---|---|---|
| [`far_peak.toml`](../../workloads/far_peak.toml) | 99.35% | The p99 was 25 s. |
| [`top_rate_two_bad.toml`](../../workloads/top_rate_two_bad.toml), with `--rate 15000` | 97.2% | |
| [`working_day.toml`](../../workloads/working_day.toml) | 98.8% | |
| [`peak_two_bad.toml`](../../workloads/peak_two_bad.toml), in a separate test of `8c260d9b` | 12,200 a second | The roofline is 49,600. |

With two guardians dead the ceiling was 6,200 to 13,700 a second, and with all seven up but no IFMA 3,300 to 7,400.

[Later runs](../runs/real-wallets.md#two-bad-guardians) of the last workload, on other hosts, served 14,300 to 15,000 a second with either version.

**The cause.** With two bad, each of the other five must verify and sign everything, so the slowest sets the rate. In the last run that one lost 32% of its time to its host, and was 9% idle. A guardian spent 340 µs on a request, where the curve work needs 161.

**The tests** are those workloads. They need many machines, so CI runs none.
