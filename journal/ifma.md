# Eight points at once

**Problem.** At the baseline a guardian spent 2,850 µs on a retail request on our fastest machines, and
2,400 of them were curve arithmetic. Eight cores at 15,000 a second leave 533 for everything. No
arrangement of blst calls closes that gap: signing the eight outputs alone takes 670.

**Choice.** Our own G1 arithmetic on AVX-512 IFMA, in `crypto/src/bls/ifma`, behind the batch calls
that already existed. It is picked at run time. G2, encodings and single operations stay with blst,
and so does everything on a processor without the instructions. [Pairings](pairings.md) came later.

## What it costs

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

## A second reader

Someone who had not written it looked for an input on which the back ends, or a single and a batch
check, disagree, and found none. Nor did 300 rounds of the comparison with blst
(`HARBORMINT_FUZZ_ROUNDS=300 cargo test --release -p harbormint-crypto --lib`). They did find that
`HARBORMINT_CURVE=blst` left Ed25519 batches on IFMA. It no longer does.

The timing test (`--example timing`) saw no leak, in one run of 100,000 batches a line on the busy
Xeon. These are its largest |t|, where 4.5 suggests a leak:

| | blst | IFMA |
|---|---:|---:|
| a sparse key | 0.9 | 1.6 |
| a dense key | 1.5 | 1.7 |
| a planted leak | 15.1 | 156.6 |

It times whole batches, so it says nothing of what a neighbour on the same core could see.

## Not done

- *Square-root hints on the wire.* They would save about 9 µs a note of the 17.6, for 96 more bytes
  on each that every guardian must receive, hash and fsync.
- *Verifying by f+1 guardians only, or signing by t.* With two guardians down the other five must
  sign everything and verify three fifths of it, so the rate that must hold in that case gains little.
  A form of it was built later, [for another reason](overload.md).

## Wrong guesses

- That Zen 5, with twice the multipliers, would sign in half the time. In a guardian it takes 11 µs,
  as on the Xeon. The virtual cores may be hyperthreads; we did not find out.
- That larger batches were free. At 4,096 notes a batch a guardian used 336 µs a request at 15,000 a
  second, but one batch held a core for 47 ms, and p99 was 542 ms.
