# The signature on a note

## The problem

Five of seven guardians must be able to issue a note without seeing it. Anyone must be able to
check it offline, and a guardian who returns a bad share must be named. A retail request has about
5 notes in and 8 out, so at 15,000 requests a second each guardian checks 75,000 notes a second and
signs 120,000.

## The options

This table is from the literature. We measured only the first row.

| scheme | rounds | offline check | a liar | against it |
|---|---|---|---|---|
| **threshold blind BLS** | 1 | yes | named by a pairing | pairings are slow unless batched |
| threshold BDHKE, as in Cashu | 1 | needs extra proofs | named by a DLEQ proof | guardians must interact to check each note |
| Coconut | 1 | yes | named by a pairing | milliseconds a note |
| Snowblind | 3 | yes | forces a restart | signers keep state |
| blind RSA, as in Taler | 1 | yes | named by share proofs | milliseconds a note, and no practical DKG |

We chose blind BLS on BLS12-381, with signatures in G1. Signing keeps no state and is
deterministic, so shares are recomputed and never stored. A finished note bears a standard BLS
signature, and a test verifies one with the `bls12_381` crate.

Trials before the design gave these costs, in µs a note on one core of a shared Xeon (Emerald Rapids):

| | `fedimint-tbs` | blst | 8-lane AVX-512 IFMA trial |
|---|---|---|---|
| decode, check and sign | 532 | 161 | 29 |
| verify one note alone | 3,008 | 958 | |
| verify in a batch of 1,024 | | 152 | about 38 (estimated) |

We began with blst, behind calls that take batches, so that a faster back end changes no caller.
A cheaper, non-standard hash to the curve, with cofactors cleared once for a batch, verified in
52 µs. We rejected that hash: no other library could then check a note.

## What it costs as built

`cargo run --release -p harbormint-crypto --example costs`, on the same machine while it was busy.
Figures are µs an item in batches of 1,000, the best of five runs. Notes have 20 denominations.

| blind | decode | sign | combine guardians 0 to 4 | combine 0, 2, 3, 5, 6 | unblind |
|---|---|---|---|---|---|
| 144 | 57 | 84 | 122 | 210 | 144 |

| forged among 1,000 | 0 | 1 | 10 | 100 | 1,000 | one by one |
|---|---|---|---|---|---|---|
| notes | 132 | 146 | 215 | 453 | 970 | 828 |
| Ed25519 | 16 | 37 | 44 | 72 | 79 | |

A batch of nothing but forged notes costs 17% more than checking them one by one. The search stays
that cheap because a half's pairing value is the whole's divided by the other half's.

Combining is dearer than the trial's 11 µs, which counted only the additions with small-integer
coefficients (against 474 µs for five full multiplications). The real call also decompresses five
shares, checks the sum's subgroup and, for most sets of guardians, divides by a common denominator.

## What went wrong in the trials

- A subgroup check on a batch's *sum* accepted a signature with a part of order 3 in 99 of 300
  tries. Guardians would have disagreed on one request. So every signature was checked on its own,
  until [clearing the cofactor](ifma.md#decisions) made such a part harmless.
- blst's multi-scalar sum was wrong on a point of order 3 in 20 of 20 tries at each size below 32.
  Only checked points reach it. Unchecked shares are combined by plain doubling and adding.
- blst decodes infinity, and a pairing check of only infinities passes. We refuse infinity everywhere.

Taking out the subgroup check fails three tests, and taking out the random weights fails one.

## Ed25519

Spends are signed under ZIP-215 with `ed25519-zebra`, since its single and batch checks agree on
every input. `commonware-cryptography-curve25519` took 5.2 µs in the trials, but it is alpha, and
its public calls put a namespace in front of the message. We later took it for batches all the same:
see [wire-and-batches.md](wire-and-batches.md).
