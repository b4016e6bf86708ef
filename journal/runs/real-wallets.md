# Real wallets on separate machines

## The questions

One machine cannot answer these, since the load alone takes more than its 32 cores, and it has no real distances.

1. How many real wallets a second does one gateway of 8 cores serve, and how many at three and at ten times that?
2. Do four gateways serve 15,000 real wallets a second with one guardian dead and one lying? What does a guardian then spend on a request, beside 0.5?
3. How soon is the full rate back after a burst, and after a power cut?
4. Can the door's one signal replace the throttle, when it is the guardians that are full?

The smallest cluster for them has 7 guardians, 4 gateways and 10 generators, of 8 cores each.

Every run is listed, also those that failed. Guardians were 80 ms from each other, the gateways and the reserve. The machines were virtual, with busy hosts, and all members came from nine or ten addresses.
Each machine's packets pass through one thread of a tunnel. The limit on open files was 20,000.

## While the door was built

| machines | build | run | result |
|---|---|---|---|
| with IFMA | the first door | one gateway, a ramp from 2,000 real wallets | **Collapsed,** at 279 a second. It refused the questions of those whom it had let in. |
| the same | the same | 15,000 real wallets | **Collapsed.** The generators ran out of open files. |
| Zen 3 | first calls let in | one gateway, the ramp, twice | It followed to about 3,000 a second, and fell to 655 at 12,000. The tunnel was full. |
| Zen 3 | `bbf7c6b2` | the same | It followed to about 3,400, and fell to 1,436. |
| Zen 3 | first calls let in | `long_overload.toml` at 0.6 | 13,500 a second in the burst, and all served afterwards. It **failed** on its waits: the p99 was back after 28 s. |
| Zen 3 | the same, with no throttle | the same | [It lost.](../one-door.md#why-the-throttle-and-the-toll-stay) |

All runs below are of `bbf7c6b2`, on Zen 4 with IFMA. Later commits changed how a visit pays at the door, and took the sooner jobs out again. Those were not measured here.

## One gateway

`wallets/one_gateway.toml` **passed:** 5,000 real wallets a second, with a p50 of 551 ms and a p99 of 878. Nobody was turned away. [Before](../real-wallets.md#where-a-gateways-time-went-before), the limit was 1,111.

A wallet took 773 µs of the gateway's process, so 8 cores could serve 10,300. Combining shares and a TLS handshake need 250 µs by our estimate, which would be 32,000. The tunnel came first: it was 93% busy.

| ms at the gateway | floor | p50 | p90 | p99 |
|---|---:|---:|---:|---:|
| gateway to author | 40 | 39 | 57 | 68 |
| author's job and batch | 0 | 26 | 49 | 81 |
| author to proposal | 35 | 62 | 98 | 138 |
| proposal and two votes | 120 | 140 | 169 | 239 |
| fsync, reserve, apply | 0 | 49 | 71 | 90 |
| signing and bulletin | 0 | 4 | 7 | 77 |
| t-th reply | 40 | 57 | 68 | 150 |
| gateway's job | 0 | 11 | 22 | 27 |
| **all** | **235** | **401** | **475** | **568** |

The member's other 150 ms are its handshake and its questions, which take a round trip to the guardians. The report's floor leaves out the 40 ms to the reserve.
Half of the guardians had applied a request's block after 318 ms, 90% after 331, and the last after 346.

| % of its time | computing | kernel | other programs: the tunnel | disk | stolen | idle |
|---|---:|---:|---:|---:|---:|---:|
| the gateway | 39 | 12 | 20 | 0 | 0 | 29 |
| the guardians | 16 to 21 | 5 to 8 | 3 to 5 | 1 to 2 | 0 to 30 | 39 to 72 |

Three and ten times its capacity were not offered here, since the tunnel would have dropped them first.

## Real wallets at the peak

| gateways | result |
|---|---|
| four | **[Collapsed](../bugs/bug-1480-full-link-collapses-a-gateway.md)** before any fault, at 1,000 to 2,900 a second. No generator finished, so no answer was checked. |
| six | **Failed.** Eight of nine generators had all their 13,300 a second served, through both faults, with a p50 of 892 ms and a p99 of 1,748. The ninth fell behind from the start, and ran out of open files. |

With six, each member also made 0.9 calls of `/ready`, since a wallet asks for a sign of life after 0.6 s.

## Two bad guardians

These had shared connections, and ran in the order of the rows.

| version | served a second | p50, ms | p99, ms | busiest guardian, µs for each served | gateways, µs | requests in a job | result |
|---|---:|---:|---:|---:|---:|---:|---|
| 0.5 | 14,872 | 657 | 2,073 | 322 | 379 | 144 | **failed** |
| new | 14,756 | 696 | 6,697 | 323 | 403 | 163 | **failed** |
| 0.5 | 15,028 | 546 | 870 | 328 | 366 | 156 | passed |
| new | 15,024 | 543 | 1,078 | 325 | 378 | 158 | **failed** |
| 0.5 | 15,013 | 568 | 964 | 340 | 385 | 151 | passed |
| new | 14,275 | 912 | unanswered | 367 | 442 | 159 | **failed** |

**A guardian takes as long as before,** where the aim was 0.7. Its jobs were nearly full already, and [signing](../the-slowest-guardian.md) is half of its time.

**The new version had the worse p99 in all three pairs, and we do not know why.** The doors that we looked at turned nobody away. In the last run one guardian was busy for 429 µs a request, and 15% idle, and requests were verified 5.55 times.
The hosts may explain that. So may the sooner jobs, which are now taken out, or the wallets' longer pauses, which make a refused request slower.

The step from idle was better in two pairs of three: the worst second's p99 was 1.0 and 1.2 s, against 8.6 and 7.7. In the first pair it was 2.5 s against 1.8.

## A burst, and power cuts

These had shared connections too.

`long_overload.toml` served 21,900 a second in the burst, and 23,200 in the 10 s after it. With 0.5 it had stayed under two fifths of its rate. It still **failed:**

- The p99 was back after 40 s, where 5 are allowed. The burst leaves 840,000 members who keep trying for 30 s, and the mint has 7,000 a second to spare.
- 43.8% of the burst were served, where 45% are asked. 2,884 later requests got no answer.
- "Try later" took 15 s at the p99, where 100 ms are allowed. The doors refused up to 40,000 calls a second each. We suppose that calls queued in the generators' few connections. The generators were 139 ms late, too.

In `power_cut_at_peak.toml` the first answers came 5 and 7 s after the cuts, and the full 12,000 a second 4 and 5 s after that. With 0.5 it had stayed at 5,500. No answer was wrong.

`overload.toml`, `far_peak.toml` and `working_day.toml` were not run, for lack of time.

## A second look

Does the last code still serve 5,000 real wallets at one gateway, and is its p99 with two bad guardians really worse than 0.5's? The same cluster, less two machines, is to answer that, with the new version first in each pair.

We got quiet Zen 3 machines without IFMA, so the rates are scaled down and neither question is fully answered. The build is `069d911b`, and each ran once.

| run | version | served a second | p50, ms | p99, ms | busiest guardian, µs | stolen, % | result |
|---|---|---:|---:|---:|---:|---:|---|
| two bad guardians, at 0.55 | new | 8,274 | 491 | 652 | 626 | 8 | passed |
| the same | 0.5 | 8,273 | 464 | 594 | 616 | 4 | passed |
| one gateway, at 0.6 | new | 3,006 | 514 | 605 | 748 | 11 | **failed** |

So the new version was slower in this pair too, by 27 and 58 ms. One turn more before each flush may be a part of that.

**The last run reported three wrong answers:** a proof of bad shares against guardian 3, who was honest in it. It began while the run before was ending, with the same seed and so the same keys, and there guardian 3 had lied.
Three of the eight generators had the proof. Generators ask for proofs from their first moment, no guardian of this run logged one, and its gateway convicted nobody. So we take it for the earlier run's proof. We did not repeat the run.

### A gateway of one core in a crowd

A tunnel cannot carry ten times what 8 cores serve, so this gateway was stopped whenever it had used more than one. It followed a ramp to about 700 real wallets a second. The figures are from the generators' progress lines, and no answer was checked.

| members a second | connections accepted a second | served a second | of 700 |
|---:|---:|---:|---:|
| 1,800 | 4,500 to 11,000 | 510 to 660 | about 80% |
| 6,000 | 10,000 to 12,000, which filled the tunnel | 200 to 920 | about 60% |

**That misses the 90% that we aimed at.** A member who is turned away comes back about six times in 30 s, and each refusal costs an accepted socket. Its `/metrics` could not be reached meanwhile, since it shares the port.

## On one machine

These compare `8c260d9b` with `c52bee4b`, once each, on 32 quiet cores without IFMA.

| workload | 0.5 | new |
|---|---|---|
| `vanished_gateway.toml`, p99 | passed, 1,230 ms | passed, 1,128 ms |
| `floods.toml`, p99 | not run | passed, 643 ms |
| `thin_links.toml` | **failed:** 24% of the burst served, whose p99 was 3.2 s | **failed:** 30% served, whose p99 was 2.8 s where 2 are allowed |
| one gateway of 8 cores, real wallets in a ramp to 5,600 | | all served, with a p99 of 778 ms, at 1,256 µs each |
| the same, 5,000 from idle | served 132, and then none | **failed:** it fell from 3,400 to 575. With seven guardians 80 ms away, it fell to 700. |
| one gateway of one core, which served 1,248 at most, at three and ten times that | | **failed:** about 600, and next to none |

The one generator ran out of open files in the runs that fell, so they do not tell the gateway's failure from its own.

`lab/blackbox/books_speed.py` ran three times on each, but not in turn. An import of 25,000 credits took 5.4 s against 3.5. Deposits, payouts and a shop's sales were the same within 4%, and a shop's payout took 116 ms against 104.

## What stands in the way

- **Of 15,000 real wallets:** packets. Four of these machines' links do not carry them, and nothing but the door tells wallets to hold back.
- **Of 90% in a crowd:** the repeats of those who are turned away.
- **Of a guardian's time:** signing, which is half of it.

## After the door's fixes

[Bug 1483](../bugs/bug-1483-one-address-holds-every-place.md) halved a gateway's budget for calls that bring no accepted request. Does one gateway still serve 5,000 real wallets, and does the mint still come back from a burst, whose refusals that budget pays for?
Seven guardians, four gateways and eight generators of 8 cores are to run both workloads, on the code before and after.

They had IFMA and busy hosts. "Before" is `45cb23ce`, and "after" is `d1e1bb31`. No answer was wrong in the runs that could be checked. Each table is in the order of its runs.

| one gateway, real wallets a second | code | served a second | p50, ms | p99, ms | result |
|---:|---|---:|---:|---:|---|
| 5,000 | after | 3,969 | 1,623 | 23,773 | **failed** |
| 5,000 | before | | | | **collapsed:** no generator finished |
| 5,000 | after | | | | **collapsed:** one generator of eight finished |
| 3,500 | after | 3,512 | 528 | 717 | passed |
| 3,500 | before | 3,723 | 524 | 4,280 | **failed** |
| 3,500 | before | 3,538 | 530 | 6,001 | **failed** |

A fourth run at 3,500, of the code after, was cut off when we gave the machines back. **So 5,000 real wallets have been served in one run of four.** In the first run here the gateway's host took 9% of its time, and its tunnel 1.3 cores.

| `long_overload.toml`, shared connections | served in the burst | p99, ms | "try later", p99 in ms | p99 back after | result |
|---|---:|---:|---:|---:|---|
| after | 30,736 | 1,328 | 467 | 21 s | **failed** |
| before | 31,462 | 1,560 | 1,982 | 17 s | **failed** |

These runs show no cost of the smaller budget.
