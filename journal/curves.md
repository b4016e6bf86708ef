# One set of curve algorithms, on three fields

**Problem.** Without AVX-512 IFMA, which is most rented machines, a request took a guardian 2,000 µs of curve work, since blst did one point at a time.
With it, a product already ran at 85% of the instruction limit, so only fewer products could help.

**Choice.** The algorithms are written once (`crypto/src/bls/lanes`), over a trait with three fields: IFMA's eight lanes, four on AVX2, and blst's one, which ARM runs.
The earlier [IFMA code](ifma.md) lost its own algorithms, and kept its products and its [pairing](pairings.md). Members' messages did not change.

[The benchmarks](../docs/benchmarks.md#curve-work) have today's figures. On the same quiet Zen 3 core, `268c54b` took this, in µs a request, as the median of three runs in turn:

| requests in a job | 1 | 20 | 100 |
|---|---:|---:|---:|
| notes | 2,160 | 965 | 739 |
| witnesses | 195 | 136 | 117 |
| check and sign | 1,194 | 1,216 | 1,235 |
| gateway | 3,092 | 1,366 | 1,039 |

## What each change gains by itself

µs for a retail request in jobs of 100, on one Zen 5 core of a busy machine, as the least of many runs. Each row turns one thing off in a scratch build, or is set against `268c54b`.
"AVX2" and "blst" are that same core with the rest unused. The same program varied by a fifth from one minute to the next.

| change | what is timed | IFMA | AVX2 | blst |
|---|---|---:|---:|---:|
| The ladder on every field, in jobs of 20 | check and sign | 88 → 88 | 858 → 361 | 858 → 598 |
| One chain in place of the ladder | check and sign | 88 → 71 | 361 → 273 | 598 → 408 |
| Bucket sums, and the hash on every field | notes | 55 → 44 | 476 → 179 | 476 → 233 |
| Kept lines for blst's pairing | notes | | 179 → 156 | 233 → 205 |
| Hints | notes | 44 → 23 | 156 → 63 | 205 → 75 |
| The same sums and chain | gateway, plain shares | 101 → 92 | 722 → 308 | 722 → 565 |
| Divided shares, each checked | gateway | 92 → 81 | 308 → 304 | 565 → 506 |
| One subgroup test for their batch | gateway | 81 → 37 | 304 → 127 | 506 → 179 |
| A field on doubles | check and sign | | 262 → 170 | |
| | notes; gateway | | 150 → 108; 124 → 97 | |
| Our own Ed25519 batch | witnesses | | 101 → 37 | |
| Fetching the chain's memory before writing it | check and sign | 71.4 → 70.3 | no change | |

Buckets and the generic hash were not timed apart, since the old sums were never ported. Dividing gains little by itself: it pays by making the batch test possible.

**What got worse.**

- With IFMA a lone request takes up to a tenth longer to check and sign, about 115 µs for 104. The generic ladder reduces sums that the old one left large.
- A job's chain takes up to 8 MiB on each thread while it runs.
- `HARBORMINT_CURVE=blst` used to mean that no arithmetic of ours touched a key. Now it keeps our algorithms, and the spot check is the only part that is wholly blst's.
- A request with both a forged note and a bad output is now refused for the note. Outputs are checked last, in the step that signs them.
- `crypto` grew by 2,700 lines, with its tests.

## Decisions

**Bounds are types.** A sum that was not reduced is a `Loose`, and can only be a factor. A sum with too many terms does not compile.
So the algorithms track nothing, and one test tries every shape of sum at the edges on each field. The field on doubles also works out its worst column from its constants.

**Two ways to sign.** The chain pays 200 inversions, or 0.6 ms. It overtakes the ladder at 26 requests with IFMA, about 10 on AVX2 (reckoned for the present field), and 2 on blst. A quiet mint uses the ladder.

**No bucket is ever empty.** The prototype marked each bucket's first term, and could not sign for two keys in a million. A way round for those would have told which keys they are.
Now each bucket starts at twice the point, and the key is recoded less what that adds. That also let both halves of the key share three buckets: 68 additions for 69, but 32 more inversions.

**A bad output costs its job one more chain, of the generator,** whose multiples take the bad lanes. We first meant to drop the bad ones and start again.
But a refused request spends nothing, so one member could have made every job half as dear again.

**Hints are the only way to hash.** Whoever has none makes them, and then follows them. So there is one path to test, and a wrong hint costs only its own roots and one more pass.
The isogeny's two denominators are powers of one polynomial, which saves 20 products a note.

**A check of parity adds one share twice.** Honest shares sum to infinity, which the fast formulas cannot reach. With one more of a share they sum to that share, and the complete formulas could go.

**Doubles beat 28-bit integers on AVX2.** Both were built, and the integers are commit `11b5cf5`. They take about 900 vector operations for a product, and doubles about 590.
AMD's cores also add on other units than they multiply on. Older Intel cores have two units for both, and by count gain nothing. None was timed.

- With intrinsics the gain was under a tenth: the compiler reordered the products, and 310 of 1,010 instructions touched the stack. Five instructions of assembly fix the order.
- We reckoned that the textbook's reduction would wait 25 cycles for each of eight rounds. So seven limbs are folded side by side, for the same number of products.

**Ed25519 on AVX2 is ours,** because half of the library's time went to square roots, and it takes no point that was decompressed elsewhere.
For one request ours took 163 µs against 130, since its last 253 doublings use one lane. So batches of under ten signatures stay with the library.

## How far it is checked

- Every algorithm is compared with blst on each field, with small, equal and opposite points, edge keys and wrong hints. Ed25519 is compared with the library, on the edges of ZIP-215 too.
- A separate review read all of it and found no fault. On real processes, 4,682 verdicts and all shares agreed with a third library, and so did the edges on the field on doubles.
- `cargo xtask arm` passes under an emulator. Nothing was timed on ARM.
- `--example timing` saw no leak on any field, in five runs (two with IFMA): |t| was at most 2.8. It saw the planted leak in recoding everywhere, in the ladder on IFMA and AVX2, and in the chain on IFMA.
  **For the rest it is too noisy to say:** five seconds give only some hundred pairs, and the planted leak scored 1.5 to 8.
- So we also ran both algorithms once under Valgrind with the key marked as undefined, on AVX2 and blst. It cannot run IFMA. No address depended on the key.
  The only branches on it were checks that no real key takes: overflow, assertions, a zero before an inversion, and a void product.
- Floating-point instructions are not on Intel's list of those with fixed time, as we remember it. They are known to vary only for subnormal numbers, which never occur here.

## Not done

- *A Miller loop with a pair in each lane,* for AVX2. By count it would save 0.9 ms of the 2.5 that a job pays for pairings.
- *An inversion in variable time* for the chain's check, which sees no key. It might save 0.2 ms a job.
- *Doubles on AVX-512 without IFMA, and on NEON.* The same field would have eight lanes, or two.
