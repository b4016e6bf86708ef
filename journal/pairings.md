# The fixed cost of a batch

The Miller loop here has since been [replaced](fixed-costs.md#pairings).

**Problem.** A batch of notes paid about 4.4 ms however small it was, most of it for the 21 Miller
loops and the final exponentiation, in blst. So batches had to be large, and large batches are slow
to fill and slow to check.

**Choice.** The whole pairing on IFMA (`crypto/src/bls/ifma/pairing.rs`), with each key's lines
worked out when a batch first meets it, and no cofactor cleared at all.

µs a note over 20 keys, on one core of a busy Emerald Rapids Xeon, best of five:
`cargo run --release -p harbormint-crypto --example costs`.

| notes in a batch | 20 | 50 | 100 | 250 | 500 | 1,000 | 1,000, one forged |
|---|---:|---:|---:|---:|---:|---:|---:|
| before | 234 | 101 | 55 | 31 | 22 | 18.4 | 32.3 |
| after | 76 | 40 | 27 | 20 | 16 | 15.3 | 20.2 |
| with [cheaper sums](ifma.md#a-second-pass) too | 68 | 35 | 25 | 18 | 15 | 13.0 | 17.1 |

So a batch now pays about 1.1 ms, and finding one forged note about 4 ms where it took 14.

## Decisions

**The lanes hold the six coefficients of one value**, not eight pairs. A quarter of each vector
idles, but all pairs share one squaring, no lines need transposing, two pairs cost a tenth of
twenty, and the final exponentiation runs on the same code. A pair in each lane was reckoned to cost
the same for 21 pairs, and over three times as much for the two that a search for a forgery needs.
It was not built.

**Each line is scaled so that its constant term is one.** That leaves two products of three, and
infinity needs no special case. A key whose line has no constant term goes to blst. We know of none.

**No cofactor is cleared.** A pairing sees only a point's part in G1, so multiplying the sums by
Z + 1 first changed no verdict. A hash does need that factor, and the other side is divided by it
instead, once, in the generator. A test pairs points of every small order against their parts in G1.
Single checks still clear the cofactor and pair with blst, so the tests have a second opinion.

**Signatures are summed for each key**, as messages always were. A search for a forgery then adds
up sums that it has, where it used to weigh half of the signatures again.

## Not done

- *Kept lines on blst.* They would save about a third of its Miller loops, which is under 5% of a
  batch of 200 there. This was reckoned, not measured.
