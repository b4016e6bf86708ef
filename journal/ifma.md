# Eight points at once

The algorithms here have since been [written once for three fields](curves.md).

**Problem.** At the baseline a guardian spent 2,850 µs on a retail request on our fastest machines, and
2,400 of them were curve arithmetic. Eight cores at 15,000 a second leave 533 for everything. No
arrangement of blst calls closes that gap: signing the eight outputs alone takes 670.

**Choice.** Our own G1 arithmetic on AVX-512 IFMA, in `crypto/src/bls/ifma`, behind the batch calls
that already existed. It is picked at run time. G2, encodings and single operations stay with blst,
and so does everything on a processor without the instructions. [Pairings](pairings.md) came later.

## What it cost at first

[A second pass](#a-second-pass) has the later figures.

µs an item in batches of 1,000 over 20 keys, on one core of a busy Emerald Rapids Xeon, best of five:
`cargo run --release -p harbormint-crypto --example costs`. `HARBORMINT_CURVE=blst` gives the other back end.

| | blst, compressed points | IFMA, uncompressed |
|---|---:|---:|
| check a blinded message | 57 | 7.3 |
| sign it | 84 | 10.1 |
| check a note, each signature's subgroup checked | 132 | 25.2 |
| check a note, cofactor cleared once | | **17.6** |
| combine five shares | 122 to 210 | 10.5 to 21.3 |

## Decisions

**Blinded messages keep the strict subgroup check.** The spike dropped it and cleared the cofactor,
for 20 µs an output in all. That would have let a request with a useless output be accepted, and
made "the right share" of such an output a special case in every proof. But the check computes Z·P on
its way, and with Z·P the key splits into four parts of 64 bits where it had two of 128. Check and
signature together now cost 17.4 µs, less than the spike's shortcut. The check also runs before
ordering, which takes it off the path after finality.

**Notes' signatures lose theirs.** Both were built; the strict one is commit `73155e3`. Clearing the
cofactor of the two sums saves 7.6 µs a note, or a tenth of a request. The price is that a signature
plus a point of small order now counts as valid. It does so for single and batch checks on both back
ends, so guardians agree, and it buys nothing, since the ledger knows a note by its serial. blst's
fast sums are wrong on such points, so that back end clears each point first.

**Two kinds of formulas.** Signing and the subgroup check use Jacobian coordinates, whose addition has
exceptions. An exception leaves Z zero for good, so it cannot pass for an answer: the check takes it
as "not in G1", which it proves, and signing gives that lane to blst. Sums of points that come from
outside use complete formulas, since an attacker picks those points.

**Weighted sums give each lane a strand of points**, not a window of one point as the spike did.
Windows need a gather and a scatter for each addition, and 128 buckets for each of 20 keys. This was
reckoned, not measured.

**Bounds are checked, not just written down.** In tests each field element carries the least and most
that it can be, worked out from the formulas. Nothing branches on data, so one pass covers all inputs.

**Each signing job is spot-checked.** One share, picked at random, is made again by blst. If they
differ the guardian stops before it sends any. That costs about 3% of signing. It catches a broken
back end or processor at once, and a single stray bit flip only with luck.

## A separate review

The review looked for an input on which the back ends, or a single and a batch
check, disagree, and found none. Nor did 300 rounds of the comparison with blst
(`HARBORMINT_FUZZ_ROUNDS=300 cargo test --release -p harbormint-crypto --lib`). The review did find that
`HARBORMINT_CURVE=blst` left Ed25519 batches on IFMA. It no longer does.

The timing test (`--example timing`) saw no leak, in one run of 100,000 batches a line on the busy
Xeon. These are its largest |t|, where 4.5 suggests a leak:

| | blst | IFMA |
|---|---:|---:|
| a sparse key | 0.9 | 1.6 |
| a dense key | 1.5 | 1.7 |
| a planted leak | 15.1 | 156.6 |

It times whole batches, so it says nothing of what a neighbour on the same core could see.

## A second pass

At 15,000 requests a second guardians had little processor to spare, and most of it went here.
µs an item from `--example costs`, old and new run in turn, the better of two runs each:

| | before | after |
|---|---:|---:|
| check a blinded message | 7.0 | 6.9 |
| sign it | 9.8 | 8.1 |
| check a note, in a batch of 1,000 | 18.1 | 13.0 |
| the same, in a batch of 100 | 58 | 24.5 |
| combine five shares | 10.6 to 21.1 | 9.0 to 17.8 |

The new example runs on mimalloc, as guardians do. The machine was busy, and the same program
varied by more than half from one run to the next. So each step was judged by the least of some
thousands of jobs of 256 outputs, or some hundreds of batches of 200 notes, over 20 keys:

| step | check | sign | note |
|---|---:|---:|---:|
| before | 6.85 | 9.13 | 34.1 |
| [pairings on IFMA](pairings.md) | | | 21.0 |
| fewer carries, a cheaper doubling, two roots side by side | 6.35 | 8.72 | 20.0 |
| half the doublings, and half the additions affine | 6.52 | 6.93 | |
| weights with 18 additions | | | 16.9 |

**What limits it.** This Xeon issues two 512-bit instructions a cycle, 0.15 ns each, whether they
multiply or add. So every carry costs as much as a multiplication, and we counted instructions. A
product has 256 multiplications and about 40 others. By that count a check should take 5.5 µs and a
signature 5.1, so there is not much left in the code as it stands.

**Signing starts from what the check passed through.** On its way to Z·P and Z²·P the check has
32-bit multiples of P and of Z·P. Keeping them splits the key into eight parts, and halves the
doublings. A checked message grows from 200 bytes to 400, and is kept only until it is signed.

**Affine additions where nothing waits.** The tables, and the sum of each place's two entries, share
inversions among 64 outputs. Sharing among 32 or 128 made under 5% of difference. A lone group of
eight outputs still gains, from 10.3 µs each to 9.2.

**Weights need only be many.** A batch needs 2⁶⁴ distinct weights, not the integers up to 2⁶⁴.
Digits built from the curve's cube root of one need a table of three points where there were eight.
A gateway's check of a combined signature fell from 5.9 µs to 4.9.

**Table entries are blended, not loaded under a mask.** The compiler had put the secret masks on the
loads. We saw no leak from it, but nothing promises that such a load takes constant time.

The comparison with blst passed 100 rounds. The timing test's largest |t| was 1.5 for a sparse key,
1.4 for a dense one and 45 for the planted leak. No separate review has covered this pass, and none of
it has been timed on Zen 5.

Dropped, by counting instructions and not by building them:

- *Co-Z double-and-add*, and a wholly affine ladder: neither takes fewer than what we had.
- *Karatsuba*, and special treatment of the short eighth limb: the additions cost what they save.
- *One subgroup check for a whole batch.* Parts of order 3 force 41 rounds, or 81 without secret
  randomness, and signing would lose its head start. It might halve a gateway's 7 µs for combining.

Wrong guesses of this pass:

- That ordering the products so that few wait for each other would help. It changed nothing.
- That the new signing would be faster at once. It was 13% slower, until we saw that the C library
  gave its scratch space back to the kernel after every job, which mimalloc does not.

## Not done

- *Square-root hints on the wire.* They would save about 9 µs a note of the 17.6, for 96 more bytes
  on each that every guardian must receive, hash and fsync.
- *Verifying by f+1 guardians only, or signing by t.* With two guardians down the other five must
  sign everything and verify three fifths of it, so the rate that must hold in that case gains little.
  A form of it was built later, [for another reason](overload.md), and then [made the rule](sharing-the-work.md).

## Wrong guesses

- That Zen 5, with twice the multipliers, would sign in half the time. In a guardian it takes 11 µs,
  as on the Xeon. The virtual cores may be hyperthreads; we did not find out.
- That larger batches were free. At 4,096 notes a batch a guardian used 336 µs a request at 15,000 a
  second, but one batch held a core for 47 ms, and p99 was 542 ms.
