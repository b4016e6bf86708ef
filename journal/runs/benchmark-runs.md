# Benchmark runs, up to `977a911`

The figures come first, and the commands follow. They are of commit `d745db5` unless they
say otherwise. [Earlier runs](earlier-runs.md) are in the journal, back to the first version.
`5965c84`, `27f6722`, `9cd92d2` and `5ea1654` were steps on the way to `a3a073c`, and are not in the repository by themselves.

**Three things flatter every figure here.**

- No packet is lost and no link is full. Separate machines had BBR, and packets of 60,000 bytes. [The README](../../README.md#how-fast) says what an ordinary network does.
- These workloads' delay lies only between guardians. Gateways are 0 ms from all of them, which no real one
  can be when they are 80 ms apart, and members are 0 ms from the gateways. A real request waits for those round trips too.
- Members reach the gateways over shared HTTP/2 connections without TLS, by a client that no wallet uses. So the
  gateways' CPU includes no encryption for members, and no handshakes.

## What the fixes cost

`one_machine.toml` ran in turn on commit `4fccf01` and on the code with [its bugs mended](../README.md), three times each, on machines of 32 AMD EPYC cores.
All eighteen runs passed, as did one each of two later commits, and no answer was wrong. Nothing has been measured again on separate machines.

| | commit | p99 in ms | longest stall, ms | guardian's CPU, µs | gateways' CPU, µs |
|---|---|---|---|---|---|
| with IFMA, 7,500 a second | `4fccf01` | 402, 384, 455 | 41, 38, 49 | 349, 342, 338 | 463, 445, 445 |
| | `c5a85e7` | **452, 525, 469** | 57, 69, 43 | 347, 348, 347 | 468, 474, 472 |
| | `c4214b4`, once, later | 376 | 36 | 352 | 454 |
| | `9ce4dd4`, once, later still | 368 | 35 | 366 | 465 |
| without, 500 a second | `4fccf01` | 436, 433, 433 | 63, 69, 77 | 4,485, 4,460, 4,460 | 4,277, 4,206, 4,195 |
| | `3a47f1a` | 414, 414, 420 | 58, 59, 63 | **4,846, 4,801, 4,865** | 4,342, 4,264, 4,369 |
| without, 500 a second, later | `4fccf01` | 432, 425, 421 | 59, 82, 70 | 4,149, 4,083, 3,900 | 3,862, 3,841, 3,659 |
| | `10e1ce0`, the last change to the program | 423, 416, 416 | 74, 62, 87 | **4,883, 4,846, 4,807** | **4,057, 4,023, 3,956** |

So near the machine's limit the slowest 1% wait about a sixth longer, and gateways take 6% more. At a low rate without IFMA, a guardian took 9% more. We have not found which fixes cause that.
**With all the fixes, at that low rate, a guardian takes 19% more and gateways 5%,** and nobody waits longer. Three more runs each, on `3ae98a5`, passed too. Of those we kept only the whole machine's processor time, which was 20% more.
The final code has not been run at 7,500 a second.

Each bug's file in the journal has its own cost. The largest in availability are these.

- Five of seven verify each request, where three did. Of the runs above only the later ones have that. It [has its own figures](../bugs/bug-15-three-vouchers.md#what-it-cost).
- Redemptions are turned away at 10,000 unpaid, and a lane of seven holds 1,632 of them where it held 3,000.
- A cheating leader can hold a lane back for [1.4 s](../bugs/bug-71-leader-blamed-for-vouchers.md) and keep its term.
- The first redemption at a closed keyset fails, and must be repeated.
- A restarted guardian answers only once a new block is ordered.
- The mint pauses while f guardians sign no checkpoint and one more is down, and halts when shown a receipt that its ledger lacks.
- A restore pays fees on the whole balance, and nothing can be spent until it has ended.
- A gateway holds about 16,000 idle HTTP/1.1 connections or 3,000 with TLS and HTTP/2, where it held 32,768. A guardian has 8,192 sessions, where it had twice as many.
- The reserve syncs twice for a commit, and [reads its whole database](../bugs/bug-87-reserve-forgets.md) before it starts: about 5 s for each million movements.
- Each deposit takes 40 more bytes at every guardian, which [an audit fetches](../bugs/bug-91-lost-deposit-hidden.md#what-it-cost).
- After all its answers were lost, a guardian may [ask again only after 4 s](../bugs/bug-93-drowned-in-requests.md#what-it-cost).
- A busy mint's dashboard says "backed to within" an amount, and not "fully backed". So does a quiet one's after a start, until it has [asked the reserve about every deposit](../bugs/bug-81-backed-while-busy.md#what-that-cost).
- A guardian never deletes a log from its quarantine, which [may take twice the room](../bugs/bug-74-rot-at-the-last-true-guardian.md#what-it-cost). With 4 GiB of logs there, the next damaged one stops it.
- A reserve with rot in a signature or in a payer's list stops, where it used to pay on.
- The web wallet warns of every token whose notes it could not check, as it cannot offline.

**No program, data folder or reserve of `4fccf01` works with this version.** These formats changed:

| | what |
|---|---|
| requests and answers | salted inputs, new errors and notices, receipts that clients show, the auditors' report, and pages of credits |
| among guardians | a version of their own, the first bytes of a connection, reports, requests for a stretch of a lane, milestones, checkpoint votes, and the ceremony |
| the reserve | deliveries and their acknowledgements, guardians' passes, pages of transfers, holdings, its database, its key file and its count of commits |
| a data folder | a version in every file, segments, checkpoints, watermarks, and two stamped copies of each page of votes |
| a guardian's key file | a hash at its end |
| wallets | their files, and statuses in JSON |

## At peak, on separate machines

Seven guardians, four gateways and five generators each had a virtual machine of 8 cores: AMD EPYC with
AVX-512 IFMA. Round trips between guardians are 80 ms, fsync is on, and the ledger starts with 300 million spent notes.
The hosts had other tenants. **Their speed drifts by up to 1.6 times, and some lost a fifth of their time
to others.** The commands are under Across machines.

These are all the runs of this commit, one of each. No answer was wrong in any.

| workload | a second | seed | p50, ms | p99, ms | allowed | result |
|---|---:|---:|---:|---:|---:|---|
| `peak` | **15,000** | 621 | 319 | **365** | 500 | passed |
| `peak_two_down` | 15,000 | 625 | 365 | 493 | 1,000 | passed: the longest stall was 429 ms |
| `peak_liar` | 15,000 | 627 | 350 | 640 | 1,000 | passed: named in 0.01 s |
| `peak_races` | 15,600 | 628 | 331 | 404 | 500 | passed |
| `peak_rejoin` | 15,000 | 626 | 326 | 374 | 1,000 | passed: back in 19 s, with p99 2% higher meanwhile |
| `peak` | **20,000** | 631 | 322 | 364 | 500 | passed |
| `peak_liar` | 20,000 | 633 | 333 | 377 | 1,000 | passed: named in 0.02 s |
| `peak_races` | 20,000 | 632 | 359 | 452 | 500 | passed |
| `peak` | 25,000 | 622 | 363 | 490 | 500 | passed, narrowly |
| `peak_liar` | 25,000 | 624 | 657 | 9,347 | 1,000 | **failed**, and left 0.4% unanswered |
| `peak_races` | 25,000 | 623 | 496 | 1,626 | 500 | **failed** |

**So the rate that we claim is 20,000.** At 25,000 the cores are 80% busy on good hosts, and nothing is left for
a bad one. In both failed runs one or two guardians lost 8 to 18% of their time to other tenants.
On quieter hosts, earlier commits passed both at 25,000 (seeds 442 and [604](../short-of-cores.md)).

![Latency in each second of peak.toml, seed 621](charts/peak.svg)

![Latency in each second of peak_two_down.toml, seed 625](charts/peak_two_down.svg)

The largest guardian held 3.1 GB. The busiest one's CPU went to:

| stage, µs a request | at 15,000 | at 25,000 |
|---|---:|---:|
| `sign` | 94 | 105 |
| `validate` | 65 | 45 |
| `admit` | 28 | 35 |
| `intake`, `apply` and `reply` | 11 | 12 |
| in no stage | 48 | 33 |
| **one guardian** | **246** | **230** |
| **all gateways** | **363** | **349** |

So a gateway serves about 2,800 requests a second for each core. With `--connections 8000`, each gateway had
10,000 members' connections open, and p99 at 15,000 a second was 353 ms (commit `3777093`, seed 427, 30 s).

### Overload

`overload.toml` offers 50,000 a second for 30 s, between spells of 15,000. With six gateways and ten
generators it passed (seed 634). The mint served **27,700 a second** during the burst, 99% of the
refusals came within 16 ms, and p99 was back in the first second after it. The requests that were let in had a p99 of 1.5 s.

![Requests sent and completed in each second of overload.toml, seed 634](charts/overload.svg)

### Faults

[The promises](promise-checks.md) has every kind of fault at peak, and what each cost. `rough_day.toml` passed at its
1,000 a second, with 4 cores a guardian, and named just its two liars (seed 629).

### Sharing the work, before and after

Commit `835c53b` and `3777093` ran in turn on the same machines: `peak.toml` for 20 s, with 30 million
spent notes. [The journal](../sharing-the-work.md) has the steps between them.

| version | seed | p50, ms | p99, ms | worst, ms | guardian's CPU, µs | gateways' CPU, µs |
|---|---:|---:|---:|---:|---:|---:|
| before | 421 | 395 | 511 | 711 | 353 | 569 |
| after | 422 | 314 | 344 | 368 | 262 | 402 |
| before | 423 | 372 | 441 | 526 | 354 | 578 |
| after | 424 | 310 | 339 | 377 | 261 | 392 |
| before | 425 | 380 | 481 | 600 | 354 | 545 |
| after | 426 | 313 | 353 | 404 | 252 | 413 |

On slow hosts the version before had a p99 of 788 to 1,561 ms, and 2,615 with a liar. An almost
final version met such hosts once: p99 was 392 ms at 15,000, and it ran out of cores at about 22,000.

### How it scales

![Rate and cost against cores, guardians and spent notes](charts/scaling.svg)

These are of commit `3777093`. Each row is one ramp of 40 s over 30 million spent notes. The rates are those at which one second's
p99 first passed the limit, so they are rougher and higher than what five minutes hold. `>` marks a
ramp that ended first: that figure is where the ramp stopped, not a rate that was held. CPU is the mean over the ramp.

| guardians | cores each | seed | p99 passes 500 ms at | 1 s at | guardian's CPU, µs | gateways' CPU, µs |
|---:|---|---:|---:|---:|---:|---:|
| 7 | 8 | 404 | 26,000 | 30,000 | 234 | 361 |
| 7 | 4† | 433 | > 15,800 | > 15,800 | 253 | 401 |
| 7 | 2† | 434 | 5,800 | > 7,800 | 316 | 510 |
| 7 | 8, without IFMA | 435 | 3,400 | > 3,900 | 2,042 | 2,047 |
| 4 | 8 | 437 | 25,600 | 27,000 | 215 | 269 |
| 16 | 8 | 444 | 22,200 | > 25,500 | 263 | 689 |
| 31 | 8 | 445 | 18,000 | 19,500 | 306 | 1,958 |

† Held to those cores by `taskset`, while the machine's other cores served the network. That flatters them.

With 16 guardians there were six gateways, and with 31 ten.

The ledger's size costs little but memory. At 15,000 a second for 20 s:

| spent notes | seed | p99, ms | guardian's CPU, µs | guardian's memory, MB |
|---:|---:|---:|---:|---:|
| 0 | 428 | 338 | 246 | 514 |
| 30 million | 424 | 339 | 261 | 728 |
| 300 million | 429 | 344 | 270 | 2,700 |

## Floods

`floods.toml` has each of four floods in turn, steps three guardians' clocks, and then has all four floods at once. The same floods
[halt commit `4fccf01`](../floods.md). It allows a p99 of 1,000 ms, 3,000 for other kinds, and a stall of 1,000.
**It passes on one machine. At 15,000 a second on separate machines it does not yet.** No answer was wrong in any run.

| where | a second | commit | seed | served | p50, ms | p99, ms | other kinds | stall, ms | largest guardian, MB | result |
|---|---:|---|---|---:|---:|---:|---:|---:|---:|---|
| one machine | 2,000 | `27f6722` | 2874920785651958 | 100% | 294 | 360 | 433 | 75 | 2,233 | passed |
| separate | 15,000 | `5965c84` | 1501 | 94.5% | | infinite | | | 2,685 | **failed** |
| separate | 15,000 | `27f6722` | 1506 | 98.1% | 710 | infinite | infinite | 2,721 | 2,452 | **failed** |
| separate | 15,000 | `5ea1654` | 1506 | 100% | 462 | **1,274** | 1,412 | **1,002** | 2,492 | **failed** |

The separate machines were seven guardians, four gateways, four generators and one for the strangers, of 8 cores each. In the first two runs, some guardians lost
up to 30% of their time to other tenants. For the third, the guardians got the fastest seven of the sixteen, and one still lost a tenth. A fourth run's results were lost.

In the last run each flood alone left most seconds with a p99 of 500 to 700 ms. All four together left 900 to 1,800.
[The journal](../fair-shares.md#at-peak-on-separate-machines) has what is known of the causes.

In that run two cheats sent 65,000 false votes and certificates a second, and one had 4,000 redemptions a second paid.
[Other floods](../siege.md) were tried against small guardians on one machine.

### What the defences cost

`one_machine.toml` ran in turn on commit `4fccf01` and a later one. All passed.

| | | p99 in ms, three runs | guardian's CPU, µs | gateways' CPU, µs |
|---|---|---|---|---|
| with IFMA, 7,500 a second | `4fccf01` | 500, 479, 607 | 384, 380, 389 | 464, 468, 491 |
| | `27f6722` | 437, 472, 520 | 383, 378, 387 | 476, 467, 493 |
| without, 500 a second | `4fccf01` | 432, 418, 428 | 4,007, 4,027, 4,089 | 3,777, 3,791, 3,834 |
| | `9cd92d2` | 406, 407, 410 | **4,353, 4,498, 4,522** | 3,910, 4,065, 4,018 |

So at a low rate without IFMA, a guardian takes a tenth more. We have not found why. Sessions with small earnings are verified in batches of their own, which may be it.

## All on one machine

These ran on 32 virtual cores of an Intel Xeon with IFMA, which need 1.6 times as long for a request as the EPYC's.
No answer was wrong.

`one_machine.toml` asks for 7,500 a second with p99 under a second. This version and `b20881e` ran in turn:

| version | seed | p50, ms | p99, ms | worst, ms | guardian's CPU, µs | gateways' CPU, µs | result |
|---|---|---:|---:|---:|---:|---:|---|
| now | 3859461784960182 | 478 | 782 | 1,028 | 393 | 550 | passed |
| before | 1361614064933548 | 696 | 1,923 | 2,705 | 408 | 514 | failed |
| now | 4421788647435338 | 465 | 689 | 968 | 383 | 533 | passed |
| before | 244874522877547 | 693 | 1,222 | 1,556 | 406 | 527 | failed |
| now | 4161034618838145 | 497 | 703 | 865 | 394 | 547 | passed |
| before | 3886220741072479 | 714 | 1,444 | 1,957 | 405 | 506 | failed |

That takes over four fifths of the cores, so the machine must be doing nothing else.
[The journal](../short-of-cores.md) has the steps between the two.

**A lone reissue with no added network delay takes 24 ms** at the median, and the slowest of that run took 48
(seed 884602404927486). The first ones after a start took up to 72. Requests that overlap can wait for the gap
between blocks: at 2 a second, commit `75ea3a3` once took 89.

```sh
sed -e '/^\[network\]/,/^$/d' -e 's/^seconds = 40/seconds = 25/' workloads/one_machine.toml > lone.toml
harbormint-lab bench lone.toml --rate 1
```

With **a billion spent notes**, hard-linked, commit `ce5af4d` held 4,000 a second for 15 s with a p99 of 374 ms,
in 6.6 GB a guardian (seed 3032977066442049).

### Against Fedimint

Fedimint 0.13.0 and Harbormint ran one after the other on that machine, once each. Each had seven guardians on
loopback, no added delay, and an empty database.

| | Fedimint | Fedimint, its API bypassed | Harbormint |
|---|---:|---:|---:|
| notes in and out | 5 and 5 | 5 and 5 | 5 and 8 on average |
| reissues a second | 19.6 | 38.7 | **7,500** |
| p50 at that rate, ms | 399 | 3,190 | 281 |
| p99 at that rate, ms | 537 | 3,373 | 552 |
| one guardian's CPU for a request, ms | 206 | 50 | 0.40 |
| gateways' CPU for a request, ms | | | 0.56 |
| p50 of a lone reissue, ms | 239 | | 24 |

Fedimint's rate is the best of 1, 8 and 16 clients. It is not tuned, does much that Harbormint does not, and is
[not measured quite alike](earlier-runs.md#against-fedimint). Ours is `lone.toml` for 20 s at its own
rate, with nothing preloaded (seed 362638448826603).
