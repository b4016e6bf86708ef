# Bug 68: a cheat that reported and did not vote cost one honest leader after another its term

**Partly mended.**

## How it showed

We were looking for why a long run had once had [15 changes of leader in 18 s](../docs/promises.md#what-cost-time). In simulation, one guardian of seven was down,
one had a slow disk, and one cheat went on reporting but cast no useful vote. That is within f. Over 20 s, at 80 ms round trips:

| the slow disk's fsync | the cheat is dead | it reports | it reports, now |
|---|---|---|---|
| 15 ms | no term lost, slowest batch 0.9 s | 2, 3.2 s | 0, 0.6 s |
| 20 ms | 0, 1.2 s | 2, 3.7 s | 0, 0.8 s |
| 30 ms | 2, 1.9 s | 9, 5.9 s | 2, 2.0 s |
| 45 ms | 1, 1.7 s | 3, 8.3 s | 1, 1.6 s |

With whole guardians, a muted equivocator and a slow disk stalled the mint for 2 s, which is what led us here. That resembles the long run, but we have no record of its disks.

## The cause

A leader [keeps the pace of the quickest quorum](failover.md#a-slow-disk-among-the-last-five), by what each says that a view costs it. The cheat counted among those.
So the leader proposed faster than the guardian that it really needed could vote, until a view took too long. Blocks were finalized in between, so the timeouts hardly grew.

## The fix

A leader also waits a sixth of the time for which its oldest open proposal has been under way, and half a timeout at most, as before. So about six are open at once.
That rests on nobody's word, and f cheats can slow it only to the pace of the honest. We did not try leaving out those whose votes are missing: a cheat could vote just too late.

## The test

`a_cheat_that_reports_and_does_not_vote_costs_no_more_than_a_dead_one` in `ordering/src/tests/halts.rs`, which failed without the fix.

A separate review tried round trips of up to 300 ms with and without the fix, and cheats that hold back their word. The fix cost no term there.
But the others did not allow for the leader's new wait, which showed at 350 ms and was mended with [bug 71](bug-71-leader-blamed-for-vouchers.md).

## What it cost

Nothing changes while a view is final within 180 ms. Beyond that, blocks are fewer and larger, and a batch waits about a twelfth of that time for the next, where it waited 15 ms.
We did not measure the peak rate again. No format changed.

## What is left

A slow guardian that is needed still sets the pace, as in [bug 34](bug-34-slow-engine-backlog.md).

The test's comparison holds for its own seed, and in 14 of 16 cases with [eight seeds](bug-72-files-made-in-vain.md#the-test). In the worst of them the silent cheat cost six terms in 12 s, and the dead one two. No batch took over 3.4 s in any.
`a_cheat_that_reports_and_does_not_vote_costs_no_more_with_any_seed` is expected to fail. We have not looked for the cause.
