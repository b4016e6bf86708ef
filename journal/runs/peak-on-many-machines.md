# The peak on many machines

## The questions

Does `far_peak.toml` pass with packets of 1,500 bytes, CUBIC and 0.1% loss? Do the five `peak` workloads, `overload.toml`, `floods.toml` and `two_cheats.toml` still hold, now that five sign and not seven?
One machine of 32 cores holds half the peak. The smallest set that can say has 7 guardians, 4 gateways and 5 machines for the load, of 8 cores each. Overload needs 6 gateways and 8 for the load.

No answer was wrong in any run below.

## With loss

These are of `a464ebb`, on Zen 4, where one guardian lost 30% of its time to other tenants and one gateway half. Sockets could not ask for BBR.

| run | served a second | p50, ms | p99, ms | result |
|---|---:|---:|---:|---|
| `far_peak.toml` | 12,500 | 1,610 | unanswered | **failed** |
| the same at 9,000, cut to 50 s | 9,000 | 700 | 1,067 | **failed,** and the liar was not named |

We expected the machines' tunnel to be the limit at this size of packet. It took 0.6 of a core, and dropped up to 1.6% of one guardian's packets by itself, but the links carried their load. Honest links moved to QUIC within 5 s.

- **The benchmark's cheat never let clients move to QUIC.** So the future liar was out of use from the first second, and its lies were hardly seen.
- The next guardian got its share of the lanes as well as its own.
- A slow guardian spent more on signing than a quick one, since it gave up running jobs and then did them again.

## Without loss

These are of `6d119ab`, on Zen 5, with packets of 60,000 bytes, three gateways and their own rates.

| workload | p50, ms | p99, ms | allowed | result |
|---|---:|---:|---:|---|
| `peak` | 402 | 548 | 500 | **failed** |
| `peak_races` | 422 | 653 | 500 | **failed** |
| `peak_liar` | 390 | 496 | 1,000 | passed: named in 0.03 s |
| `peak_two_down` | 404 | 682 | 1,000 | passed: the longest stall was 255 ms |
| `peak_rejoin` | 445 | 777 | 1,000 | passed: back in 21 s |
| `two_cheats` | 289 | 834 | 2,000 | passed |
| `floods`, with two gateways on one machine | 385 | 605 | 1,000 | passed |
| `overload`, with five gateways | 6,840 | unanswered | 1,000 | **failed:** 18,200 a second in the burst, and no recovery |

**The median had grown by 80 ms since `d745db5`,** with half of the cores idle. Requests waited for pooled jobs at the guardian, the gateway and the generator.

**Overload did not end with the burst.** Guardians were healthy again, yet each gateway answered 17,000 calls a second with errors, and took up to 20 s over it.
Refused calls earned their connection nothing, so bodies were read ever more slowly. `17de6856` mended that.
It then served 18,500 in the burst, and was back near a p99 of a second 16 s later. That still failed, on Zen 4 hosts whose limit was 21,000, with gateways 80 ms away.

## After the mends

All of these drew Zen 4 hosts, so they cannot be compared with the table above. [runs-on-many-machines.jsonl](runs-on-many-machines.jsonl) has the reports.

| workload | commit | result |
|---|---|---|
| `peak_races` | `659e978f` | **Failed,** with a p99 of 670 ms. |
| `peak` | `659e978f` | Void: we gave the machines up a minute before its end. |
| `overload` | `659e978f` | **Failed.** It served 20,800 in the burst, refused within 204 ms and recovered in 24 s. The ledger accepted 23,600 a second, so an eighth of its work answered nobody. |
| `far_peak` | `b0e74fed` | **Failed,** with 96.6% served. The liar was named in 0.04 s. |

`far_peak` held 15,000 with all up and with one dead, at a p99 of 0.8 to 1.1 s. Once the liar was banned it served 13,400. One of the five that were left had no idle time, ordering took 640 ms where it had taken 365, and the others shed for `links`.
The links stayed on QUIC, and the tunnel's queue dropped almost nothing.
