# When the cores run out

**Problem.** `peak.toml` passed on seven 8-core machines with a third of their time idle. Then we
offered 27,000 a second, and the mint did not merely refuse the excess. It served about 11,500, and
ended a leader's term every second or two for as long as the load lasted. `peak_races.toml`, at
15,600, fell into the same state when five of the seven machines happened to be slow. Nothing was
answered wrongly.

**How we knew why.** Each guardian's stage histograms, sampled once a second, showed a loop:

1. A large block brings hundreds of signing jobs, which queued ahead of the verifying.
2. The leader then proposes batches later than a quorum holds them. That is what a dawdling leader
   looks like, so it loses its term.
3. Half a second passes with no block, and the next one is larger still.

The fast guardians saw nothing wrong with their own cores, and went on admitting. Batches waited
3.6 s to be ordered.

## What was changed

`peak_races.toml` across machines, one run each, on the same nodes. Their speed drifted with their
neighbours' load, by up to 1.6 times, so only the large differences mean anything.

| version | terms ended | p50, ms | p99, ms |
|---|---:|---:|---:|
| one queue for all work | 18 in 45 s | | seconds |
| verifying before signing; vouching; admission by unapplied bytes (`32a1646`) | 0 | 853 | 3,121 |
| and verifying put off while signing is behind | 0 | 397 | 517 |

- **Verifying goes before signing.** Only as many signing jobs as there are cores may stand in line.
- **Vouching.** Guardians already told each other how far they could order each lane. Once f+1 peers
  say so of a batch, an honest one has verified it. A guardian then votes for it, or proposes it,
  without waiting for its own verdict.
- **Admission follows the whole mint.** A guardian admits nothing while 4 MiB of its own lane is
  unapplied. A gateway turns calls away itself while f+1 guardians say that they are busy.
- **A guardian that is short of cores verifies less.** The second row shows why: with verifying first
  in line, it was always done, and a slow guardian's shares came 4 s late. But shares are needed from
  five guardians and verdicts from only three. So while signing is behind, a guardian waits 130 ms
  before it verifies the lanes that it is not among the first for, and usually finds them vouched.

**What vouching costs.** With at most f cheats, nothing. With f+1, forged notes can now be reissued
quietly, where before those cheats would have had to fork the ledger, which leaves proof. We had turned
down "verify by f+1 only" for its small gain with two guardians down. Its worth turned out to lie
elsewhere: it lets the slowest machines fall back without taking the others with them.

On hosts that had turned slow, the version before these changes fell behind a plain 15,000 a second (p50
7.2 s), minutes after the version with them had held it there (p99 788 ms).

## Still open

**A burst far above the limit still does lasting harm.** After 30 s at 36,000 a second, the mint had not
recovered 25 s later ([the run](../docs/benchmarks.md#overload-not-met)). It kept ordering, but those turned
away keep trying for 30 s, and what was served fell under 10,000 a second. The generators were short of cores too.
The next steps are to repeat it with twice the generators, and to find where the refused calls cost CPU.

## Wrong guesses

- That a limit on the wait for a core was admission control. It sees only this guardian's cores, and
  sees them 300 ms after the decision that filled them.
- That a rejection should cost a session four stakes of trust. With one forgery in 150 requests no
  gateway would ever be trusted, by our arithmetic, and each would pay for pairings of its own. It now
  costs one.
