# Where a guardian's curve work goes

**Problem.** [On seven machines](runs/rate-on-seven-machines.md) the busiest guardian spent 165 µs of curve work on each request served, and 200 with two dead.
A job on one core took about 120 µs for a request, and five signers of seven should have made that 86.

## The gap

| cause | factor | how we know |
|---|---:|---|
| A virtual core is half of a real one, on a host that others use too. | 1.3 to 1.75 | Whole jobs took 121 to 128 µs a request on one thread, and 157 to 190 on all 32 at once. A quiet Zen 3 went from 365 to 478. Workers on rented machines took 123 µs for each signing, where one quiet core takes 70. |
| Near the limit, more than five verify a request. | 1.1 to 1.2 | The next table. One that verifies without signing still pays for the subgroup check. |
| The busiest guardian does more than the mean. | 1.03 to 1.1 | It verified 74% of the requests, where the mean was 72%, and at the limit 93% for 85%. |

With two dead only the first applies, and 200 is 1.65 times 120. So most of the gap was in our expectation: the microbenchmark reports the best of many runs of one thread.
It now also prints the mean on all threads.

These are counts for each request served, from the counters `workers_verified` and `workers_signed`. Seven guardians were held to two cores each, on a busy machine with IFMA (`96fbef1`, one ramp).

| served a second | verified | signed | requests in a job | µs for one verifying | for one signing | wait at the author, ms | at the others, ms |
|---:|---:|---:|---:|---:|---:|---:|---:|
| 6,600 | 5.10 | 5.13 | 147 | 50 | 77 | 41 | 26 |
| 8,700 | 5.01 | 5.02 | 157 | 53 | 82 | 47 | 30 |
| 10,200 | 5.59 | 5.18 | 166 | 51 | 88 | 63 | 42 |
| 10,450, past the limit | 5.92 | 5.63 | 159 | 48 | 91 | 83 | 51 |

Jobs are full, so a request pays for a seventh of a Miller loop. Within a job only the one share of the spot check is made twice.
Before gateways chose lanes by load, `c2d3a44` with workers verified 5.6 times at 51,000 a second, and 6.75 times past its limit.

A scratch build counted why, past the limit, in one more ramp. For each request, 0.4 to 0.7 spares stood in because a voucher was over 150 ms late. Another 0.3 to 0.7 verified at once,
because gateways asked them to sign over a quarter of the lane. None did so because a block had come before the batch.

The extra signing is not drafted, so it is asked for late. By reading, a gateway adds a signer to every waiting request whenever it begins to find one guardian late, and near the limit it often changes its mind.
We did not raise the share of a lane at which a spare verifies it. Gateways that disagree could then leave a lane with too few verifiers, and we had no machine quiet enough to weigh that.

## Scheduling

**A slow guardian signed twice.** When a batch's vouchers came, it gave up the job that verified and signed the batch, even if that was running, and ordered the signing again.
A queue that drops what is no longer wanted always starts the oldest order that is left, which is the next to be given up. So a slow guardian lost most of its jobs that way.
One on seven machines spent 3.45 cores on signing, where those that drafted 2.5 times as much spent 2.3. Now a batch that is wholly under way is finished.
We found that by reading, and did not measure the mend by itself.

*A wrong guess:* that a guardian which is far behind should also sign whatever it verifies, since the outputs are being checked anyway. The test of a stalled disk then failed: most of what such a guardian signs is no longer wanted.

**Idle cores buy time.** A request waits for two jobs in a row. With workers 85% idle those took 50 and 38 ms, because a job was full only at 150 requests.
Now that number grows with the busy cores, from 45 to 150 once half are busy. By the microbenchmark, the smallest jobs cost about a fifth more for each request.

**Slow cores get smaller jobs,** of about 50 ms. On blst's field a full one took 110, and so the p99 passed a second before the cores were full. A job also no longer waits at a busy worker while the guardian has an idle core. Neither these nor the smaller idle jobs were measured by themselves.

*Signing after the verdict* was not built. The verdict needs the subgroup check, which is 34 of the 61 µs, so it would come only a quarter of a job sooner: 5 ms.

## Fewer instructions

Each ratio is the median over 60 pairs of jobs of 120 to 160 requests, old and new in turn on one core of a busy Zen 5.

| change | what is timed | IFMA | AVX2 |
|---|---|---:|---:|
| Limbs of 51 bits, with Karatsuba's and Winograd's methods, and the carry inside the product | check and sign | 0.88 to 0.94 | |
| | notes with hints | 0.91 to 0.96 | |
| Products in place in the chain | check and sign | 0.96 | 0.97 to 1.00 |
| One part for a usual job, and so half of the inversions | check and sign | 0.97 | |
| Our own Ed25519 batch, on both fields | witnesses | 0.63 | 1.00 |
| The chain for outputs that are only checked | check | 0.76 | not timed |

The last two rows compare the best of many runs. Together, whole jobs on one thread went from 128, 121 and 121 µs to 112, 107 and 103. On all 32 they went from 182, 190 and 157 to 155, 133 and 137.
On a quiet Zen 3 with AVX2 they went from 365 to 354 on one thread, and stayed at 477 on all.

**What got worse.** A job's chain takes up to 12 MiB on each thread, where it took 8. A lone request's witnesses take 82 µs for 63, since the last 253 doublings use one lane.
With IFMA, witnesses now rest on our code and not on an alpha library's.

### The product

A Zen 5 core issues two IFMAs and two additions or shifts in each cycle. Floating-point products and `vpmuludq` share IFMA's units, so they are no help. These are cycles for eight products, with the carry:

| | IFMAs | core to itself | other thread busy |
|---|---:|---:|---:|
| the textbook's, carried by its caller | 256 | 149 | 188 |
| the same, carried in its registers | 256 | 145 | 153 |
| Winograd's reduction alone | 214 | 152 | 160 |
| **and Karatsuba's product** | 182 | 112 | 125 to 136 |
| the same with seven limbs folded, and carries side by side | 170 | 111 | about 129 |

We cannot see the host's other thread, and take the slower of two clear levels for it. The last row leaves results of up to 5p, which is not worth a cycle. No order of the instructions that we forced beat the compiler's.

### What did not help

- Prefetching the chain further ahead, in quarters, to the second level only or without caching: all within 2%. Without any prefetch before writing, signing is a fifth slower. Huge pages gave 2 to 3%.
- On AVX2, carrying inside the product and keeping masks in registers: 1% at most ([the patch](patches/curve-work-avx2.patch)).
- Counted and not built: two doublings for one inversion (15 products for 12), doubling y alone (5 for 6, but x costs more to get back), and digits in base eight (3% fewer products, but eleven buckets to read and write at each place).

## How far from the roofline

Checking and signing a request is 1,290 products of eight lanes. At 3.5 GHz it takes 60 µs, or 163 cycles for each. The multiplier alone would allow 90, and the product by itself takes 112.
So we are not within a quarter. Products are 76% of the time, choosing buckets in constant time and the sums 12%, inversions 5%, and writing the chain 3%.

Six products for an affine doubling is the least that we know of, and the exact subgroup check needs 126 doublings. What is left is small: an inversion in variable time for the check (1.5 µs), SHA-256 on sixteen serials at once (2),
and the witnesses' scalars without reductions (1). Each is about 1% of a guardian.

## How it is checked

The comparisons with blst and with the Ed25519 library run on each field, with the edges moved to 51 bits. `--example timing` saw no leak on IFMA or AVX2: |t| was at most 2.9.
It saw its planted leak in recoding and in the ladder on both. In the chain it took 60 s to see it on IFMA (6.1), and **did not see it on AVX2**, so there it says nothing.
So we ran the chain once more under Valgrind with the keys marked as undefined, on AVX2 and blst. No address depended on a key, and the only branches on one were the checks for overflow and those around an inversion.
