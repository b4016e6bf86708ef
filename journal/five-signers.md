# Five sign, not seven

**The problem.** It takes five shares, and all seven guardians made one. Signing was a quarter of a guardian's work, and two of every seven answers were checked and thrown away.

## Options

| | verdict |
|---|---|
| A new query that tells each guardian its role | Not needed. A guardian already signs only what somebody watches, so the gateway decides by whom it asks. Released gateways watch at all seven, and work as before. |
| Spares that step in by themselves | They cannot see that a share is withheld. |
| **The gateway asks five, and collects from the spares** | Chosen. The five are the guardian that takes the request and the next four, which verify its lane, so checking and signing an output are one job. |
| A fixed wait before the spares are asked | With guardians at unequal distances it would run out for most requests. The wait is 50 ms and twice the fifth quickest guardian's usual lag. |

Fifty requests a second go to all seven. They name two liars whose errors cancel, and show when a late guardian has recovered. A wallet, and a gateway below that rate, therefore lose no latency.

## What it gains

One run each, at 4,000 a second with TLS and 80 ms round trips, on a 32-core machine with IFMA that others kept at a load of about 60. Both had divided shares.

| | busiest guardian, µs a request | gateways, µs | p50, ms | p99, ms |
|---|---:|---:|---:|---:|
| all seven | 443 | 420 | 392 | 437 |
| five | 384 | 390 | 394 | 434 |

On seven machines under a ramp, 5.1 guardians drafted each request, and the spares were asked for 1.8% of them.
A guardian also sends two sevenths fewer shares. On links of 50 Mbit/s the mint served 1,220 a second in a burst before, and 1,730 with five signers, though other changes landed in between.

**What got worse.** A share that is withheld or wrong now costs its request the wait and a round trip, until the gateway has dropped that guardian: after about six late answers, or one lie.
Two liars whose errors cancel in only one request of many are named later, since only the requests that go to all can show it. Their notes are right meanwhile.

## Wrong guesses

- That one request in every 20 ms was the same as fifty a second. Deposits come in bunches, so a client with 25 a second left guardians out. It is a token bucket now.
- That a spare could be sent a watch. One that comes after the acceptance gets only a notice, and a second round trip. A test of two liars took 431 ms where it allows 400. Late questions are now `Collect`.
- That five were enough beside a convicted liar. The second liar's first lie then cost its request 474 ms. While one is convicted, six are asked.

## Where the milliseconds go at 15,000 a second

`peak` and `peak_races` allow a p99 of 500 ms. Before the first release they took 365 and 404, and with five signers 548 and 670, but on other hosts.
So we cut `peak_races` to 20 s, and ran it on one set of Zen 5 machines, once for each row. One or two guardians always lost 20 to 40% of their time to other tenants, and not always the same. Small differences therefore mean nothing.

| gateways' round trip, ms | version | p50, ms | p99, ms | requests that waited for a spare | guardian, µs |
|---:|---|---:|---:|---:|---:|
| 80, by mistake | `977a911` | about 800 | 1,283 | | out of cores |
| 80 | `6066b5fc` | 503 | 742 | 9.5% | 241 |
| 80 | the same, with jobs of about 320 notes and batches of shares 6 ms apart | 448 | 615 | 5.2% | 262 |
| 80 | `6066b5fc` with six signers | 452 | 575 | 0.4% | 244 |
| 2 | `ef84e8b6` | 390 | 541 | 3.3% | 233 |
| 2 | the same, and **a signer that relapses rests** | 384 | 514 | 0.3% | 235 |
| 2 | that, with six signers | 369 | 540 | none | 246 |

The run of `977a911` did not end properly, so only its seconds under load count. They do show that it would not have held 500 ms on these hosts either.

Of the median of 384 ms, about 260 are the way to the other guardians and ordering, at round trips that really took 89 ms. The two pooled jobs take 30 on a quiet host, and 70 on one that loses a quarter of its time.
A block waits for the slowest of each lane's five verifiers. The rest is in the gateway, whose screen is up in this workload, and in the generator.

**The tail came from a slow signer that went in and out.** Once it was left out it had nothing to do, so it was prompt, and was taken back within half a second.
Now each relapse doubles its rest, up to 20 s. A queue at the others ends the rest early, since its cores are then needed.
The run with rests also had less stolen time at its worst guardian, 24% against 40%, so the table overstates the gain. In a unit test, a guardian that is late whenever it is used is in use for under 1% of the time, and without rests for over 16%.

| other options | verdict |
|---|---|
| Six signers | Not kept. Nobody waits for a spare, but it takes a fifth more curve work, and its p99 was no better than with rests. To try it, add one to `wanted` in `Signers::top_up`. |
| Jobs of 320 notes | They took 8 ms where the usual ones took 15, for 9% more processor time. We kept a milder form: a job is full size only when all cores are busy, and not half. That was not measured by itself. |

## One dead, and one banned

`top_rate_two_bad` served 18,500 of its 25,000 a second on `6066b5fc` once the liar was banned. One of the five that were left lost 30% of its time to its host, and had none idle. Nothing can relieve such a guardian.

**Mended: the liar's idle cores hid that queue.** A gateway judged the load by the fifth shortest queue of all that it was connected to, the banned one included. So it let in too much, until the guardians themselves turned requests away.
It now leaves the banned out. With that and the rests, a cut of 35 s passed with a p99 of 675 ms, but its worst guardian lost only about a tenth, so this is no measure of the gain.

**A wrong guess: that the liar should still be asked,** since a guardian verifies what it is asked to sign, and blocks would then not wait for the slowest of the other five. [The patch](patches/five-signers-liar-verifies.patch) does that.
The same cut then had a p99 of 8,888 ms, though a second guardian lost a third of its time. The benchmark's liar fell behind, verified no more than before, and told gateways to collect 6,000 to 33,000 requests a second.

## The whole workloads, with these mends

[Closing runs](runs/closing-runs.md) has the machines. Each ran once, on Zen 5.

| workload | result | cause of a miss |
|---|---|---|
| `peak` | passed: p50 331 ms, p99 434 | |
| `peak_liar`, `peak_two_down` | passed: p99 460 and 601 | |
| `top_rate_two_bad` | passed: p99 780 | |
| `peak_races` | **failed:** p99 509, where 500 are allowed | For 40 of its 90 s, one guardian or another lost 27 to 35% of its time. Up to 5% of requests then waited for a spare, so rests do not cure a guardian that is late only part of the time. In the quietest 10 s, no second had a p99 over 461. |
| `peak_rejoin` | **failed:** the p99 rose 1.15 times during the return, where 1.1 is allowed. The whole run's was 454. | Not proved. The 10 s before it were among the quietest, with a p99 of about 365 in most. During it, some of the other six lost up to 16% of their time. Gateways had no session with the returning guardian until it was live. |

The smaller jobs took 9 ms on a quiet host, where they had taken 13 to 15. A guardian spent 244 µs on a request of `peak_races`, against 235 on the other machines.

To try next: ask a sixth signer only while over 1% of requests wait for a spare and no work queues.
