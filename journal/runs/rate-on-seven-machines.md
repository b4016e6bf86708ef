# The rate on seven machines

## The question

What is the highest rate of seven guardians of 8 cores, against `977a911` on the same hosts, and what stops it?
One machine of 32 cores cannot say: the guardians alone need 56, and share it with the gateways and the load.
The smallest set that can is 16 machines of 8 cores: 7 guardians, 4 gateways, and 5 for the load.

## The first runs

Round trips were 80 ms among guardians and to the gateways, with BBR, packets of 60,000 bytes, no loss and no TLS. All hosts had IFMA.
The ramps are shorter copies of `ramp.toml`, but for the first. The rate is that of the last second before three with a p99 over 1 s. No answer was wrong.

| commit | ramp | rate | most served over 5 s | guardian, µs a request served | gateway | time stolen from the worst guardian |
|---|---|---:|---:|---:|---:|---|
| `3a7b604` | 12,000 to 46,000 in 60 s | not known | about 23,000, falling to 19,000 | | | half |
| `3a7b604` | 18,000 to 42,000 in 30 s | 22,400 | 25,500 | 258 | 343 | 82 s |
| `977a911` | 10,000 to 24,000 in 24 s | 22,000 | 20,900 | 353 | 487 | 90 s |

The first run has no report, since we stopped two generators too early. Its figures are from one generator's log.

**New curves, pooling, hints and five signers had bought almost nothing.** A request cost a quarter less, but the guardians were 15 to 23% idle while the gateways shed load.

- Guardians turned away a fifth of what was submitted to them. A lane may hold 4 MiB that is not applied, which is 2,000 requests, or under half a second at this rate. One machine never reaches that.
- Three of the seven lost a sixth of their time to other tenants. `977a911` shrugs that off, since any five of seven answer. With five signers, a slow one is waited for.
- Signing cost 125 µs where a quiet core takes 76. We suppose that these cores are halves of real ones.

## After three mends

The backlog of a lane is now bounded in time. Verifying follows the gateway's choice of signers. The gateway's least limit follows the latency, where it was below the calls that a healthy mint has under way.
They went in together, so we do not know what each gained. These runs are of `4b11bc9` on another set of machines, in this order, each a ramp of 30 s.

| version | ramp, thousands | rate | most served over 5 s | guardian, µs | gateway, µs | remark |
|---|---|---:|---:|---:|---:|---|
| new | 18 to 42 | 24,000 | 25,400 | 269 | 335 | One guardian lost 183 s to other tenants, and one 75. Far past the limit, the median wait reached 10 s. |
| `977a911` | 14 to 30 | | | | | Void: three generators were not ready in time. |
| new | 14 to 30 | over 29,000 | 28,500 | 222 | 260 | The ramp ended first. |
| `977a911` | 14 to 30 | 22,800 | 23,000 | 298 | 464 | |
| new | 14 to 30 | 25,800 | 28,600 | 243 | 273 | |
| `977a911` | 14 to 30 | 18,600 | 21,300 | 307 | 503 | |
| new | 14 to 30 | 25,600 | 28,600 | 238 | 271 | |
| `977a911`, two dead | 10 to 24 | 18,800 | 18,200 | 345 | 441 | |
| new, two dead | 10 to 24 | 14,800 | 18,900 | 313 | 294 | One of the five lost 67 s, and in the run before 24. |
| `977a911`, blst | 1.5 to 6 | 2,200 | 2,800 | 2,758 | 2,594 | |
| new, AVX2 | 5 to 17 | 12,700 | 16,000 | 482 | 407 | |
| new, two dead | 10 to 24 | over 23,000 | 21,900 | 279 | 249 | The ramp ended first. |
| `977a911`, two dead | 10 to 24 | 17,200 | 20,500 | 340 | 439 | |
| `977a911` | 14 to 30 | 9,900 | 20,500 | 321 | 501 | One guardian lost 234 s, and one 129. |
| new | 16 to 34 | 26,200 | 26,700 | 246 | 293 | |

## What stops it

We wanted twice the rate, and 1.6 times with two dead. By the most served, which varies least, we have 1.3 times, and 1.05 with two dead. Without IFMA it is 5.9 times, from one pair.

- **With IFMA, the curve work fell by only a fifth.** On the busiest guardian, verifying and signing together cost about 165 µs, where `977a911` took about 210. By the microbenchmarks and five signers we expected about half.
  With two dead, each of the five verifies and signs everything, and the two versions cost 200 and 255.
- **About 75 µs lie outside the curves:** hashing, copies, encryption, the allocator and the kernel. No item is over 4% of the profile.
- **Latency rises before the cores are full.** The median is 550 ms at 20,000 and 700 at 28,000, so a p99 of a second is reached some 10% below the most that is served. Pooled jobs wait longer, and a slow signer is waited for.
- **Past the limit, a fifth or more of what is submitted is turned away and handed on,** much of it for `session`: we suppose that reservations run out while requests wait. That is wasted work just when there is none to spare.
- The machines' tunnel takes about 0.6 of each guardian's 8 cores.

To try next: ask a sixth signer while there is room, so that a slow one is not waited for; find why `session` fires; and count the hashes and copies of one request.

## After balancing by queues

The question and the machines' sizes are the same. One pair of ramps of `17de6856` and `977a911` ran on busy Zen 4 hosts, which need about 1.7 times as long for the curves.

| version | ramp, thousands | rate | most served over 5 s | guardian, µs | gateway, µs |
|---|---|---:|---:|---:|---:|
| `17de6856` | 8 to 24 | 16,800 | 20,700 | 347 | 318 |
| `977a911` | 5 to 17 | 12,400 | 12,900 | 604 | 702 |

The cores were now up to 90% busy, with two thirds of the machine in the curves. At the limit each request was still verified and signed 5.9 times.

## In turn on Zen 5

Each kind of run had its own machines. [runs-on-many-machines.jsonl](runs-on-many-machines.jsonl) has each report, with every second.
A third pair with all up hung in our own script before it began, and was run again with `fd0044a1`, whose gateways raise their limit faster.

| run | version | kind | ramp, thousands | rate | most served over 5 s | guardian, µs | gateway, µs |
|---|---|---|---|---:|---:|---:|---:|
| un1 | `f82255d2` | all up | 18 to 42 | 35,200 | 38,700 | 173 | 229 |
| uo1 | `977a911` | all up | 14 to 30 | 22,300 | 22,700 | 310 | 450 |
| un2 | `f82255d2` | all up | 18 to 42 | 37,600 | 39,300 | 169 | 233 |
| uo2 | `977a911` | all up | 14 to 30 | 23,300 | 22,500 | 308 | 459 |
| un4 | `fd0044a1` | all up | 18 to 42 | 30,500 | 33,100 | 193 | 243 |
| uo4 | `977a911` | all up | 14 to 30 | 20,700 | 22,700 | 312 | 458 |
| dn1 | `f82255d2` | two dead | 14 to 34 | none | 16,700 | 264 | 403 |
| do1 | `977a911` | two dead | 10 to 24 | 14,600 | 17,000 | 349 | 490 |
| dn2 | `f82255d2` | two dead | 14 to 34 | none | 23,000 | 237 | 360 |
| do2 | `977a911` | two dead | 10 to 24 | 17,100 | 18,900 | 342 | 472 |
| dn3 | `f82255d2` | two dead | 14 to 34 | none | 21,800 | 250 | 397 |
| do3 | `977a911` | two dead | 10 to 24 | 19,400 | 19,000 | 337 | 459 |
| dn4 | `fd0044a1` | two dead | 14 to 34 | none | 17,900 | 258 | 479 |
| do4 | `977a911` | two dead | 10 to 24 | 17,800 | 19,300 | 364 | 461 |
| an1 | `f82255d2` | no IFMA | 8 to 24 | 16,000 | 18,900 | 405 | 376 |
| ao1 | `977a911` | no IFMA | 1 to 4 | 3,000 | 3,600 | 2,670 | 2,219 |
| an2 | `f82255d2` | no IFMA | 8 to 24 | 16,800 | 16,800 | 423 | 366 |
| ao2 | `977a911` | no IFMA | 1 to 4 | 3,000 | 3,400 | 2,631 | 2,348 |
| an3 | `f82255d2` | no IFMA | 8 to 24 | 16,900 | 19,700 | 392 | 364 |
| ao3 | `977a911` | no IFMA | 1 to 4 | 3,000 | 3,600 | 2,681 | 2,123 |

We wanted 2, 1.6 and 3 times. With all up we have 1.6, and without IFMA 5.5.

**With two dead it is worse than `977a911`.** They are killed in the first second, as the load begins at 7,000. No run ever brought its p99 under a second, and 7 to 25% of requests got no answer in time.
The old version's ramp began lower, at 5,000, which favours it. We saw two causes, and have tried a mend for only the first.

- **A cold start sets a low limit.** In the first second guardians shed for `links`: we suppose that TCP's slow start looks like a full link. Gateways then see a queue of over a second, and let in about 800 calls each. `fd0044a1` shortened that from 8 s to 4 with all up, but did not help here.
- **One slow guardian holds the limit down.** With five left, each is needed. In three runs one lost 35 to 40% of its time to its host, and in the fourth another lost half.
  Those two mostly lost less in the old version's runs, so some of that time may be our doing. Huge pages and more wake-ups are the suspects.

`top_rate.toml` on `f82255d2` had a p99 of 952 ms, but **failed:** it served 99.983% where 99.99% are asked. Its first 10 s served less than half, and the retries spilled into the measured time.
On `fd0044a1` and the same machines it **failed** by more, with 97.9% served: it never worked off its start. Guardians lost 2 to 11% of their time, and took 175 µs where they had taken 159. One try before that never began, by a fault of our script.
`top_rate_two_bad.toml` **failed** with a p99 of 12 s. It held with one dead. With the liar banned too, one of the five lost a quarter of its time, and gateways shed.

At a steady 35,000 each request was verified and signed 5.6 times. A guardian spent 112 µs of its 155 in the curves.

One more question needs the same machines, twice: does leaving lanes unpaced for their first 2 s mend the run with two dead?

We ran that change once, beside `fd0044a1` on other machines. Both sets were Zen 4, and each had a guardian that lost a third to a half of its time, so the ramp was too high for them.
Gateways saw a queue of 20 ms at the start, against 1.4 s, and the third second served 8,700 of 9,100, against 4,500. But they still set a limit, and neither p99 came under a second. The runs served 49% and 37%.

[The closing runs](closing-runs.md#ramps) have these ramps on the last code, where two dead are no longer worse.
