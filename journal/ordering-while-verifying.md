# Ordering a batch while it is verified

## The problem

A batch used to be proposed once t guardians had attested it. So a request waited for the last verifier's job, and then for that word to reach the leader, before the three hops of
consensus began. The [trace](tracing-steps.md) showed 55 and 51 ms for those two steps. Neither needs the other: a block could be proposed and notarized in the same 80 ms.

A prototype did that, and gained 80 ms. It took whatever it found in its log for valid after a restart, and a forger could end one term after another.

## What the votes mean

| | before | now |
|---|---|---|
| a vote to notarize | I hold the block's batches, and they are valid | I hold them, and know nothing against them |
| a vote to finalize | they are fsynced | they are fsynced, and valid, as are those of every block back to a final one |
| a batch in the log | is valid | is valid only if a commit names it |
| a fetched batch | is valid if its block is notarized | is valid if its block is final |

## Safety

A guardian *knows* a batch valid if it wrote it at this boot, has verified it, has heard t guardians attest it, or has seen a finalization that covers it. It attests only what it knows.

1. **No fork.** Simplex's argument does not depend on what the application checks before either vote.
2. **A final block is on f+1 honest disks.** The second vote still waits for the fsync.
3. **A forged batch is final only if t guardians cheat.** Suppose that fewer do, and take the first moment at which an honest guardian knows a forged batch valid. It has not written or verified it.
   Among t attesters one is honest, and knew it earlier. So it has seen a finalization, which has an honest signer. That signer followed the block's parents by hash down to a block that it
   knew final, and knew every batch on the way valid. The forged one is on that way, or at or below that final block. Either way the signer knew it earlier, which is a contradiction.

The third point must not lean on the engine. Simplex asks about a block only after its parent *view* is certified, and the prototype therefore checked one block's batches.
With more than f cheats a view can have two notarized blocks. One honest guardian, which has not judged it yet, helps to notarize a forged block and its sound child.
Another is shown a harmless block for the first view, and then that child. Its vote would make the forgery final with t−1 cheats.

## Liveness

1. **Honest guardians come to the same answer about a notarized block,** as Simplex needs. If one certifies it, each batch has been verified by an honest guardian, so it is valid and can be judged.
   f+1 honest guardians voted for it and hold it, and a guardian whose vote waits for a batch verifies it itself. If one finds it invalid, none can know it valid.
   If a batch can never be judged, nobody certifies the block, the view times out, and the next term builds on its parent.
2. **Progress never depends on a guess.** A leader proposes unattested batches only after a view of its own term is final. So each term of an honest leader first orders all that is attested, just as before.

## When to propose

Safety holds whatever the leader proposes. But one late verdict now holds up all lanes, and a forgery in a notarized block ends an honest leader's term. An author can cause either at will.

| option | verdict |
|---|---|
| Keep the votes, and only propose early | The prototype gained 50 ms of 80 that way. Forgers end terms just the same. |
| The leader proposes what it has verified itself | No forger ends a term, but it gains one hop on five lanes of seven: about 30 ms (estimated). |
| Order whatever is held, and skip invalid batches when applying | No term is lost, but a finalization would vouch for nothing. A guardian that catches up would have to verify it all. |
| Propose at once, and switch a lane off while a batch is 250 ms old (the prototype) | It forgets at once, so a cheat can stall every block. Late verdicts lengthen the pipeline, which wanted 11 open views. |
| **Propose a batch two hops before its attestations are due** | Chosen. A lane that is slow is proposed later by just as much, so six open views still do, and under overload the rule fades into the old one. |

"Due" is a peak of the age of the lane's oldest unattested batch, which falls by a quarter of the time that passes. "Two hops" is two thirds of the quickest view of the leader's term.
That is zero until a view is final, which is the second point of liveness. Three guards remain, each for one thing that an author can do:

| the author | the guard | what it can still cost |
|---|---|---|
| forges | It is convicted, and never proposed ahead again. Ordering asks the guardian, whose proofs are on disk. | One term, once. A few invalid entries, such as a false step of a succession, leave no proof, and are remembered only until the next start. |
| sends a batch that nobody can judge, such as one of an unknown keyset | A vote that waits for a batch of 500 ms suspends the lane for five minutes. | One term in five minutes, and one after each restart of a leader. |
| has its verdicts come late | Waits for batches over 250 ms old are paid from a budget that refills at a twentieth. A surge is not proposed ahead. | Blocks as slow as they were before, and up to 250 ms more for a twentieth of the time. |

No existing timer could do for the five minutes: all others forget within seconds, and here nothing is proved.

## What it gains

Seven guardians on 24 shared cores with IFMA, retail requests, TLS, and 80 ms between all parts. Runs of 8 s in turn, of one program with and without the advance. No answer was wrong.
Builds ran beside them at the lowest priority, so single runs say little about the p99.

| p50 / p99, ms | without | with |
|---|---|---|
| 2,000 a second, an earlier form of the rule, in four settings | 543 / 702 | 441 / 494, 445 / 504, 444 / 513, **543 / 811** |
| 6,000 a second, near the limit | 596 / 703 | 532 / 669, 517 / 641 |
| its first second, from idle | 758 / 1,171 | **1,008 / 1,663**, **922 / 1,475** |

At 6,000 a request was verified 4.96 and 4.98 times, and cost a guardian 339 µs without, and 335 and 327 with. In the slow run at 2,000 the steps that ordering has no part in were slower too.
In simulation a batch is ordered in four hops where it took five, and the longest stall after a leader's death fell from about 400 ms to 318, on the test's four pairs.

**A step from idle to the limit got worse** for two seconds. Our guess is that its first batches are proposed on an idle mint's estimate, and hold up all lanes.
We have not measured the highest rate, or 100,000 a second. The size of a lane no longer turns the advance off: only a surge does.

## Wrong guesses

- **One slowly falling peak was to be both estimate and budget.** The death of one verifier then cost every lane its gain for 3 s, and two tests of a returning guardian failed.
- **A vote that waits should call in the spares,** as it always had. At 6,000 a second, near this machine's limit, that collapsed in three runs of three:
  each request was verified 6.4 to 6.8 times, and the p99 was over 6 s, where the old rule had 5.2 and 713 ms. Votes now wait a little all the time, so only a batch that is 250 ms old calls them.
- **A forged ancestor could be finalized in its own term.** The engine happens to have us check the child against the wrong parent, and we vote to end the term. It works in the next term, which the test now plays.
- **Proposing three hops ahead** gained nothing: 445 ms at the median, against 441. The block was final no later, but the guardian's own vote, and with it its row at the reserve, came later.

A test of catching up failed with the new timing, for two reasons. A guardian whose requests had all been lost probed every peer in the same moment, every 4 s, so it could idle for 3 s after a link healed.
The peers' intervals now differ. And once it came near the head, it fetched the newest proposals' batches, whose pushes were in its link's queue: two in five came twice.
It now fetches for open blocks only while at most two final ones wait.

Another test had passed by the luck of its jitter. A leader on 50 Mbit/s that learned of a heavy lane in two parts, of which the first was short, fetched the rest one batch at a time and lost its term.
An answer of 1 MiB never counted as prompt there. Allowing for its size mended that draw, and had the whole lane come twice in another. So a second stretch now leaves out what the first is still bringing.

## When the leader waits, as built

| if | until |
|---|---|
| its term has just begun | one of its views is final |
| the batch is over 250 ms old, or far more of the lane is unattested than usual, or peers have lacked the lane | that has passed |
| votes have waited for batches of that lane that were over 250 ms old | twenty times as long has passed, beyond the first 250 ms |
| a vote has waited for one that was 500 ms old | five minutes have passed |
| the author is convicted | for good, or until the next start if its invalid batch left no proof |
