# What each job pays, and the thread that applies blocks

**Problem.** The mint served about 1.5 times `1de76c81`, and we aimed at 2. At the ceiling a guardian's cores were 90% busy. This entry follows [guardian-cpu](guardian-cpu.md).

Three profiles of whole guardian machines of 8 cores chose the work. Figures are shares of the machine.

| run | curve jobs | the guardian's other threads | idle | what stood out |
|---|---:|---:|---:|---|
| a ramp, at about 19,000 a second, Zen 3 | 77% | 14% | 4% | blst's pairings, about 4% |
| `far_peak` at 8,000, packets of 1,500 bytes, 0.1% loss, Zen 3 | 31% | 13% | 50% | QUIC had no hot spot. Jobs were small |
| `scale_out` at 100,000, with workers, Zen 5 | under 2% | 50% | 33% | the one thread that applies blocks took about two thirds of a core |

**We gained a few percent, and not the third that is missing.** [What stands in the way](#what-stands-in-the-way) says why.

## Pairings

A job pays for a Miller loop with each of about 20 keys. Without IFMA blst multiplied in each of a key's 68 lines.

The key is fixed, so its lines can be merged beforehand. Those of one hexadecimal digit of Z make a function with at most 19 coefficients, once vertical lines are divided out.
A pair then costs 16 evaluations of 36 products, and 16 products in the large field, of 54 each. The 16 digits go in the lanes, so none idles however few pairs there are.
It is written once for the three fields, and replaces both blst's loop and the one on IFMA.

| notes with hints, µs a request, in jobs of | 1 | 4 | 10 | 20 | 100 | 300 |
|---|---:|---:|---:|---:|---:|---:|
| Zen 3 before | 1,063 | 576 | 303 | 189 | 64 | 41 |
| after | 787 | 335 | 177 | 115 | 50 | 37 |
| a gateway's work before | 1,515 | 822 | 435 | 271 | 119 | 92 |
| after | 1,087 | 524 | 294 | 197 | 107 | 87 |

Each is the least of three runs of `--example requests`, in turn. The host was busy, and single cells were up to 1.8 times as large.
In pairs of jobs on a busy Zen 5, notes took 0.60 of the time in jobs of 20 with AVX2, and 0.72 to 0.76 in jobs of 110. **With IFMA and with blst's field it gains nothing** (0.94 to 1.05).

**What got worse.** A key's table takes 40 KiB where it took 19, and by our count about 1 ms to make, once in each process.

## Hashes

SHA-256 of serials and SHA-512 of witnesses now go 16 and 8 at a time, and a witness's scalar is reduced once. These are ratios over 200 pairs of jobs of 110 on Zen 5:

| | notes with hints | witnesses |
|---|---:|---:|
| IFMA | 0.97 | 0.83 |
| AVX2 | 1.00 | 0.97 |

That is about 3.5 µs of a job's 115 with IFMA.

## The thread that applies blocks

Its five largest functions each spent most of their time on a few loads. Two were in the tail's map, and three followed pointers into requests that another core had decoded long before.
Both are now read ahead by loops that only load, as the index's filters are. The tail needed a map of its own for that, since `hashbrown` hides its addresses.

| `bench-core`, four guardians, in turn | that thread before, µs a request | after | p50 before, ms | after |
|---|---|---|---|---|
| Zen 3, 70,000 a second | 4.9, 5.4, 4.9 | 4.5, 5.1, 4.4 | 212, 222, 217 | **617, 361, 266** |
| a busy Zen 5, 40,000 | 4.8, 4.9, 4.5 | 4.5, 4.6, 4.6 | 210, 215, **966** | 213, 211, 211 |

The runs in bold lost time to other programs, and two of them turned requests away. So the gain was about 7%, where we had counted on 40%.
A profile then showed that inserting still waited 150 ns for each slot, though the look-up had just loaded it. So inserts now read ahead too, which the table does not include.

**What got worse.** A new tail's map is cleared whole under the ledger's lock: 20 bytes for each entry of the last epoch, where it was one. We did not time that pause.

## All three together

Four guardians on five cores each of a Zen 3, at 8,000 a second and 80 ms, in turn. No answer was wrong. The host took time from every run, and more from the new build's, so **these runs show no gain of a whole guardian.**

| | before | after |
|---|---|---|
| p50 / p99, ms | 1,115 / 15,483 (failed); 523 / 728; 427 / 500 | 890 / 14,959 (failed); 545 / 718; 480 / 777 |
| the busiest guardian's µs a request | 521, 522, 422 | 481, 494, 490 |
| its verifying, over its signing, which is unchanged | 0.63, 0.69, 0.71 | 0.60, 0.62, 0.61 |
| seconds that the machine's cores waited for the host's | 137, 47, 32 | 286, 127, 76 |

By the third row, verifying is about a tenth cheaper, which is 3 to 4% of such a guardian.

## What lost

The same four guardians, on a quieter day, three runs of each in turn. The host's speed drifted by a tenth, so each run is divided by the CPU of its gateways. [The patch](patches/fixed-costs-switches.patch) has the switches.

| | a guardian's CPU, over the gateways' | its part outside the curves | p50, ms |
|---|---|---|---|
| as it is | 1.41, 1.39, 1.40 | 0.253, 0.257, 0.260 | 439, 437, 428 |
| the chain is stored past the caches | 1.37, 1.41, 1.41 | 0.255, 0.257, 0.257 | 449, 426, 444 |
| jobs at nice 10 | 1.37, 1.40, 1.42 | 0.258, 0.255, 0.265 | 451, 429, 433 |
| two threads for the network, not five | 1.40, 1.40, 1.39 | 0.248, 0.250, 0.252 | 440, 424, 454 |
| the log is written with `RWF_DONTCACHE` | 1.40, 1.41, 1.37 | 0.257, 0.260, 0.263 | 437, 427, 463 |
| batches and reports three times as far apart | 1.38, 1.40, 1.36 | 0.238, 0.243, 0.241 | 437, 437, 465 |

None is worth over 1.5%. The last trades that for some wait, and two threads would not do beside workers.

- **The log past the page cache** is worse by itself. Appends of 150 KB with an fsync took 0.9 to 1.1 ms where they took 0.5, and 3.6 to 4.3 µs of CPU for a request's bytes where they took 2.6 to 3.0. Each must read its first page back.
- **Fat LTO in one codegen unit** was built, and not timed: we found no quiet machine in time. Its last step alone took 16 minutes on a busy machine, on one core, which every `cargo install` would pay. The program shrank from 81 to 52 MB.
- **Small packets.** At 6,000 a second with real packets, a guardian made 3,000 calls to send and 3,400 to receive each second. Those took 12.6 µs of its 255 a request, and quinn 9. Sending a parity in its group's call would save about 1, so we left it.

## What stands in the way

Curves are 82% of a guardian with AVX2 and about two thirds with IFMA, and three fifths of that is signing. Products of the field are 60% of a job with IFMA and 75% with AVX2.
With IFMA a product is 182 multiplying and about 180 other vector instructions, which fills all four units of a Zen 5. So only fewer products would help much, and we found none to drop.
Even with nothing at all outside the curves, a guardian with AVX2 would serve only 1.22 times as much.

Counted and not built, each as a share of a guardian:

| | gain | the catch |
|---|---:|---|
| The author sends Z·P with each output, which halves the doublings | 8% | 35% more bytes in every lane, and a subgroup check by random sums |
| Gateways send the hints of the notes' hashes | 2 to 3% | It moves the work, and changes the clients' protocol |
| One hint for the roots of each two witnesses | 1 to 2% | A new kind of entry |
| Inversions of public values in variable time | 1% | A second inversion of our own |

## Wrong guesses

- That QUIC's small packets were what made a guardian take 317 µs. With two of seven out, each of the rest verifies and signs everything, which alone is 1.4 times the curve work.
- That a change had made signing 10% slower with AVX2. Two copies of that very file took 1.14 and 1.04 times as long as the old program. We suppose that it matters where the kernel puts the code's pages. So compare parts of a job, and several copies.
- That the tail's misses were half of applying, and that reading ahead would remove them.
