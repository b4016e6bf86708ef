# A guardian's CPU: a shorter product, the size of jobs, and a flat rest

**Problem.** The aim was twice the rate of `1de76c81`, with IFMA and with AVX2 alone, and `bc73ee15` had about 1.5 times. Naming verifiers removes work that is done twice. This entry is about the work that is done once.

Unless a table says otherwise, figures are from an Ice Lake Xeon of 32 virtual cores that builds kept full. It has no cycle counters.
A ratio is the median over 30 to 200 pairs of jobs of 150 requests, old and new in turn in one process. The same code against itself gave 0.99 to 1.06.
"Zen 3" is a quiet EPYC of 32 virtual cores without IFMA, with three runs of each version in turn. We take it for a Zen 3 by its times.

## Where the time goes

µs for each request at one guardian of `bc73ee15`, by `perf`. The first two columns are of guardians on two cores each, and the first is past its limit.

| | IFMA, 9,000 offered | AVX2, 270 a second | `bench-core`, 25,000 |
|---|---:|---:|---:|
| curves | about 160 | 1,080 | |
| all else | about 55 | 1,070 | 75 |

Of those 75, no function takes over 5%. The kernel takes 18, the allocator 8, ordering's one task 6, hashing 5, decoding 4, the tails 4 and the workers' cipher 3. These overlap a little.
At 270 a second the whole is 0.6 cores. Pairings of jobs of about six requests are a seventh of it, and blocks, votes and their fsyncs most of the other half.

## The field on AVX2

Products were 57% of the curve work, and each took 129 products of limbs, at four instructions each.

The field has a cube root of one, ω. So p splits among the Eisenstein integers a + b·ω, and the field is those numbers modulo a factor of 191 bits. For this curve, Z³ + Z² − 1 + (Z − 1)·ω is a multiple of that factor, and is nearly real.

| | as an integer | as a + b·ω |
|---|---:|---:|
| products of limbs, to multiply | 64 | 48 |
| to reduce | 65 | 48 |
| floating-point instructions, with the carry | about 600 | 481 |
| products to turn a point by ω, 64 times in each signing | 1 | 0 |

Karatsuba's method gains nothing on the integer, since adding up both halves of each column costs what it saves. Here both parts start from the same columns, so nothing is added afterwards. The constants of the reduction gain the same quarter.

| | Ice Lake, ratio | Zen 3 before, µs a request | after |
|---|---:|---|---|
| check and sign | 0.82 | 264, 243, 240 | 208, 207, 207 |
| notes | 0.92 | 160, 150, 146 | 141, 141, 142 |
| notes with hints | 0.97 | 73, 68, 67 | 65, 65, 64 |
| whole jobs on one thread | | 354, 350, 347 | 310, 331, 310 |
| whole jobs on all 32 | | 518, 503, 474 | 466, 436, 465 |

Zen 3's figures are of `--example requests`, the first three in jobs of 100. "After" also has the blend and the witnesses' scalars below, which are worth under 1% of a job. We had counted on 23% for signing, and got 14% there.

**What got worse.** Reading an integer takes one more product, and writing one takes a product of blst's in each lane. That is why hinted notes gain little.
The fullest column has about a tenth of its range to spare. A test works out the worst case from the constants, and another multiplies the largest limbs.

**A secret mask on a store.** Valgrind, with the keys marked as undefined, showed that the compiler had made `vmaskmovpd` of the blends that write the buckets. Nothing promises that such a store takes constant time.
That was in our first version. `bc73ee15` has eight of them in the vector code too, and we did not trace their mask. The blend is now one instruction of assembly, for 1%.
The branches on a key that are left are the known ones: a zero before an inversion, blst's check of its result, and a void product.

## Jobs

A guardian sized its jobs by how many of its own cores were busy. On a shared machine it saw idle ones that others were using, which [cost 6 to 12%](merging-the-late-work.md#small-jobs-on-a-full-machine). We tried four things, on Zen 3:

- **full when preempted:** a job is full while threads wait for a core for over an eighth of their work;
- **doubled:** a job on the last free core may be twice as large and as long;
- **slices:** the jobs' threads ask Linux for slices of 100 ms, so that every other thread goes first;
- **small:** idle cores get jobs of half the size, down to 160 notes. That spreads the same requests over more cores, as splitting a job would.

All ran on `bc73ee15` with the new field, so with its flow control, and before verifiers were named. [The patch](patches/guardian-cpu-jobs.patch) has the switches, but for the slices, which a script set from outside. Guardians were 80 ms apart, and no answer was wrong.

| three cores each, a ramp from 4,500 to 10,500 in 12 s | before | preempted and doubled | and slices |
|---|---|---|---|
| the highest second with a p99 under 1 s | 6,265; 6,684; 6,150 | 6,680; 6,864; 6,310 | 6,249; 5,759; 6,192 |
| the most served over 4 s | 6,528; 6,576; 6,128 | **5,696; 5,830; 6,096** | 5,808; 5,624; 5,956 |
| CPU for a request sent, µs | 385, 378, 384 | 378, 374, 375 | 382, 381, 376 |

| all on 32 cores, 6,000 a second, which overloads them | before | preempted and doubled |
|---|---|---|
| CPU, µs | 602, 596, 587 | 599, 590, 581 |
| p50, ms | 1,650; 1,372; 1,149 | 1,612; 1,260; 1,203 |

| all on 32 cores, 1,500 a second | before | preempted and doubled | small |
|---|---|---|---|
| p50 / p99, ms | 476 / 543, 475 / 540, 482 / 549 | 472 / 543, 477 / 553 | **442 / 486, 447 / 495** |
| the author's job; the last verifier's, ms | 35; 57 | 35; 58 | 21; 29 |
| CPU, µs | 1,019; 1,031; 1,099 | 1,004; 1,095 | 1,134; 1,187 |

The first round ran out of time before its last two runs.

- **Doubling is out.** It saved 2% and raised the ceiling by a step of the ramp at most, but served less past the limit in every round. We suppose that longer jobs trip the door, which shuts when work has waited 200 ms.
- **Slices gained nothing.** Votes took as long as before.
- **Full when preempted stays, but these runs do not show its gain.** At 6,000 a second the old rule's jobs were most likely full already, and at 1,500 nothing was preempted. It rests on the earlier runs, and it is what makes smaller jobs safe on a shared machine.
- **Small jobs buy 30 ms for a tenth more CPU,** on cores that are idle. We kept a milder form, which **was not timed**: the least job has 256 notes where it had 640, and the slope is as before. So nothing changes once three of eight cores are busy.

## Small things

| change | time, against before | kept? |
|---|---|---|
| Ed25519: Σ z·s is reduced once, and s is compared and not reduced | witnesses 0.965 on both fields | yes |
| The chain's prefetches in quarters between products, and copies through registers | signing 0.99 with IFMA, and 0.98 with AVX2 | no: [within the noise](patches/guardian-cpu-prefetch.patch) |
| Parts of the chain twice as large, for half the inversions, in jobs of 300 | 1.03 and 0.99 | no |
| `crypto` in one codegen unit, with no checks for overflow | signing and witnesses 0.99, hinted notes 0.94 and 0.99 | no |

Counted from the profiles, and not built. Each is a share of a whole guardian:

- The same field on IFMA: 172 multiplying instructions for 182. Winograd's method already gains there what the split would.
- Hints for the witnesses' roots: 4% with AVX2 and 1% with IFMA, for 18% more bytes in every lane.
- Writing the log past the page cache. On machines that hand free memory back to their host, fresh pages take 5% of a guardian, and in `bench-core` seven tenths of those were the log's. A peer that catches up would then be served from the disk.
- A Miller loop with a pair in each lane of AVX2: 1.5% under load. An inversion in variable time for the check: 1.5%.
- Giving a job the hashes that its guardian has already: 0.7%, for a second way into the code that verifies.
- Requests as slices of their batch: about 2%. It touches every rule of the ledger.

Fat LTO was not tried: the last step of a build already takes over ten minutes of a core here.

## The roofline

For one request that is verified with hints and signed, counted from the formulas:

| | IFMA | AVX2 |
|---|---:|---:|
| instructions that bind | 290,000 multiplying | 1,500,000 floating-point |
| cycles of Ice Lake, at one and two in each | 290,000 | 750,000 |
| µs at 2.8 GHz | 104 | 268 |
| the sum of the best parts that we saw, in jobs of 150, µs | 188 | 363 |

**We are not within a quarter:** the ratios are 1.8 and 1.35, on a machine whose other threads were never idle. With IFMA a product has as many other instructions as multiplying ones, so Intel's two ports are both full at the roofline.
A quarter of signing is outside the products: choosing buckets in constant time, inversions, and waiting for the chain's memory. We found no change there that was worth 2%.

## With workers

In `bench-core` the thread that applies blocks takes 7.6 µs a request here, which would bind at 130,000 a second. A third of that is the tail's map, which waits for memory.
Every other stage is spread over lanes, sessions or workers, and ordering's task pays for each batch and not for each request. So no serial path of a guardian binds below 100,000.

## Wrong guesses

- That the prefetches were a cost. `perf` charged 3% of signing to them, and spreading them only moved the wait.
- That timing whole mints on this machine would tell jobs of two sizes apart. Builds at idle priority still share its real cores and its memory, and every such run was overloaded.
