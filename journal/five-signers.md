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
