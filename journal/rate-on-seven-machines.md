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
