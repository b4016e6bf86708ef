# Less work for the slowest guardian

**Problem.** With one guardian dead and one lying, each of the other five verifies and signs every request. On separate machines, 0.5 took 389 µs for each one served, where the curve work alone can take 161.
The aim was 0.7 of that time. **We missed it:** the parts below promised 0.9 to 0.97 of it, and [on separate machines](runs/real-wallets.md#two-bad-guardians) it was 1.0. This entry follows [fixed-costs](fixed-costs.md).

Figures are from a Zen 5 of 32 virtual cores with a load of 90 to 150, and no cycle counters. It could not serve 15,000 requests a second.
A ratio is the median over 30 to 80 pairs of jobs, by the thread's CPU time, with the old and the new program in turn on one core. Code that had not changed gave 0.98 to 1.06.

## Are the jobs small?

We suspected so, since verifying had cost as much as in jobs of 20. These are µs for each request in 0.5, as the time that a third of 30 jobs beat.

| requests in a job | 20 | 50 | 90 | 150 | 280 | 380 |
|---|---:|---:|---:|---:|---:|---:|
| witnesses | 24 | 18 | 15 | 14 | 13 | 13 |
| notes with hints | 84 | 43 | 33 | 27 | 23 | 21 |
| check and sign | 126 | 93 | 86 | 84 | 84 | 84 |
| all | 234 | 154 | 134 | 125 | 120 | 117 |

A job pays about 2.2 ms however small it is. Its size shows in the counters `workers_verified` and `workers_jobs`, and also in the ratio of verifying to signing, which depends little on the machine's speed.
With a fifth of the notes unhinted, that ratio is 0.90 in jobs of 20, 0.71 in jobs of 50, 0.61 in jobs of 90 and 0.54 in jobs of 150, before the request's own hashes.

In the published run, the five honest guardians had 0.58 to 0.64. **So their jobs most likely held 80 to 150 requests, and both parts were slow alike:** 1.4 to 1.8 times the least, on hosts whose other threads were busy.
Here the same signing took from 74 to 130 µs, from one minute to the next. With seven guardians of which two were dead, at 3,000 a second, jobs held 113 requests, since threads that are preempted get full jobs.

That leaves a guardian on a quiet host, whose jobs grew only in step with its busy cores. We could not produce one, so these figures are of **a model** of the queue, with eight cores and 15,000 a second.
Its slow cores take 1.6 times as long as the table above.

| a job is full when this many eighths of 2,048 notes wait | requests in a job, fast / slow cores | µs a request | ms from order to verdict |
|---|---|---|---|
| 1 + the busy cores, as in 0.5 | 65 / 87 | 151 / 227 | 12 / 23 |
| 1 + twice as many | 90 / 132 | 141 / 214 | 16 / 32 |
| **1 + three times as many** | 116 / 156 | 136 / 209 | 20 / 37 |

**It lost, and is [a patch](patches/the-slowest-guardian-jobs.patch).** On separate machines it took jobs from 150 to 160 requests, and saved no time.

**What got worse with it.** A request waits for two jobs, so under such a load it takes 16 to 28 ms longer. At 1,500 a second the model shows no change, and with no job running the rule is the old one.

- *A full job of 4,096 notes* was built, and taken out. Slow cores reach the limit of 50 ms at about 200 requests, where they gain 2%. [Doubling had also served less](guardian-cpu.md#jobs) past the limit.
- *The square of the busy part* fills jobs as soon, but doubles the first job of a guardian with two cores.

## Is work done twice?

Not while answers are prompt. Points travel uncompressed, an output's subgroup check is the first half of its signing, and a batch's verifiers take the author's square roots. A guardian then signed as many requests as it verified.
A request's names are hashed twice, and three times at its author, for about 1% of a guardian. That is still not worth a second way into the code that verifies.

**Lateness does breed work.** In two runs in which the machine's load pushed the median to 1.4 and 1.6 s, a request was verified 5.8 and 6.3 times where five would do, and a guardian signed 13% more than it verified.
By reading, gateways hand a late request to a second lane, and a guardian drops its shares at the decision, so that any later question has them made again. We did not trace it, and have not mended it.
The published run verified a request 5.5 times. Any second signing there would mean that its jobs were smaller than we reckon above.

## Around the products

Products were 75% of signing, but only 41% of checking notes with hints. These changes took some of the rest:

- Each element of a hash was reduced by blst, a byte at a time. It now takes two products in the lanes.
- SHA transposed every constant word again for each message, and compressed the block of zeros each time.
- The final exponentiation built its factors by `map`, which lacks the instructions and so copied each through memory.
- The runs of a weight had a width that the compiler did not know.
- A witness's scalar went through the library's Montgomery form, and each of its digits was cut out by itself.
- Transposing used an instruction that overwrites an argument. By itself, that change gave 0.96 for witnesses and 0.99 for notes. The others were timed only together.

| time against before, in jobs of 1 / 20 / 150 | IFMA | AVX2 | blst's field |
|---|---|---|---|
| witnesses | 0.97 / 0.95 / 0.94 | 0.99 / 1.01 / 0.99 | 0.98 / 1.02 / 1.02 |
| notes with hints | 0.75 / 0.86 / 0.87 | 0.99 / 1.00 / 0.93 | 0.99 / 0.99 / 0.98 |
| notes without | 0.78 / 0.91 / 0.95 | 1.01 / 1.00 / 0.98 | 0.99 / 0.99 / 0.99 |
| check and sign, whose code is the same | 0.98 / 1.01 / 1.00 | 1.06 / 0.99 / 1.01 | 1.00 / 1.00 / 1.00 |

With IFMA and full jobs that is 3% of a guardian. Gateways share the weights and the final exponentiation, and were not timed. No check has changed.
The hashes, the sums, the pairings and the witnesses are compared with blst and with the Ed25519 library on each field, as before. New tests compare the new remainders and the largest elements.

Three runs of whole mints, in turn with 0.5 at 3,000 a second, **show no gain**: the machine's load rose to 230, and five of the six had a median of over 0.8 s or no result. No answer was wrong in the five that have a report.

## All else

`bench-core` with seven guardians at 15,000 a second takes 82 µs a request, with its links to workers, against 33 at 100,000. So much of it is paid by the second: for blocks, batches, reports and waking threads.
The kernel takes 24% of it, and no function of ours over 5%.

We tried [switches](patches/the-slowest-guardian-switches.patch), in the build with jobs of 4,096 notes, on seven guardians, of which two were dead, at 3,000 a second. The figure is a guardian's time outside its jobs, over that inside, in single runs.

| | outside, over inside | p50, ms |
|---|---|---|
| 0.5 | 0.85 | 614 |
| no switch | 0.89, 0.86 | 640, 638 |
| batches 20 ms apart, reports and bulletins 10 | 0.80 | 753 |
| two threads for the network, not eight | 0.77, 0.80 | 791, 640 |
| blocks 70 ms apart, not 30 | 0.62, 0.72 | 1,069, 626 |

A third run with no switch collapsed under the machine's load, so the latencies say little. Fewer blocks would save 3 to 5% of a guardian at 15,000 a second, and add 20 ms to a request on average, at every rate. We kept none of these.

## Why a batch waited 501 ms for its proposal

This is by reading the rules beside the trace. A dead leader costs one term, and no views after it. But a batch needs the word of five, and the liar is no longer named, so every batch waits for the slowest honest guardian.
Its job took 290 ms at the median, of which running takes about 40. A batch of over 250 ms is [not proposed ahead](ordering-while-verifying.md#when-the-leader-waits-as-built), and a lane goes in order.
So the step is that job, two hops, half a gap between blocks, and the wait for the lane's earlier batches. With two dead and no guardian at its limit, it took 133 ms here.

## What stands in the way

Signing is half of a guardian, and 1,290 products of eight lanes for each request. A product is 182 multiplying and 166 other vector instructions, with nothing spilled. To reach 0.7 without fewer products,
verifying and all else would have to lose three fifths of their time. Counted and not built, as shares of a guardian:

| | gain | the catch |
|---|---:|---|
| Authors name a convicted guardian as a sixth verifier | up to 25%, at a guardian that lags | It helps only if the liar verifies honestly, and not with two dead |
| The author sends Z·P with each output | 7% | A new kind of entry, 35% more bytes, and a subgroup check by random sums |
| A lane waits 1 ms for the rest of a job's requests, which now make a second batch | 1 to 2% | Another timer |
| Inversions of public values in variable time | under 1% | A second inversion of our own |
| One carry less in each doubling, or a cheaper product for turning a point | under 1% each | More kinds of product on each field |
| Nine buckets, so that no point is turned | a loss | Adding them up costs more than the turns |

Prefetching the buckets, and writing the chain without a call, were built and changed nothing (1.00 and 1.01).

## Wrong guesses

- That the jobs were small. The time for verifying had been compared with that of a faster machine.
- That a larger job makes signing cheaper. From 90 requests on, what the inversions save is lost, we suppose to the caches.
