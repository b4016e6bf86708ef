# Bug 68: a cheat that reported and did not vote cost one honest leader after another its term

**Mended,** at the second attempt. We found it ourselves, in simulation. That the first fix was not enough showed in our work on [bug 72](bug-72-files-made-in-vain.md#the-test).

## How it showed

We were looking for why a long run had once had [15 changes of leader in 18 s](../runs/promise-checks.md#what-cost-time). In simulation, one guardian of seven was down,
one had a slow disk, and one cheat went on reporting but cast no useful vote. That is within f. Over 20 s, at 80 ms round trips:

| the slow disk's fsync | the cheat is dead | it reports | it reports, after the first fix |
|---|---|---|---|
| 15 ms | no term lost, slowest batch 0.9 s | 2, 3.2 s | 0, 0.6 s |
| 20 ms | 0, 1.2 s | 2, 3.7 s | 0, 0.8 s |
| 30 ms | 2, 1.9 s | 9, 5.9 s | 2, 2.0 s |
| 45 ms | 1, 1.7 s | 3, 8.3 s | 1, 1.6 s |

With whole guardians, a muted equivocator and a slow disk stalled the mint for 2 s, which is what led us here. That resembles the long run, but we have no record of its disks.

## The cause

A leader [keeps the pace of the quickest quorum](../failover.md#a-slow-disk-among-the-last-five), by what each says that a view costs it. The cheat counted among those.
So the leader proposed faster than the guardian that it really needed could vote, until a view took too long. Blocks were finalized in between, so the timeouts hardly grew.

## The first fix

A leader also waits a sixth of the time for which its oldest open proposal has been under way, and half a timeout at most, as before. So about six are open at once.
That rests on nobody's word, and f cheats can slow it only to the pace of the honest. We did not try leaving out those whose votes are missing: a cheat could vote just too late.

A separate review tried round trips of up to 300 ms with and without it, and cheats that hold back their word. The fix cost no term there.
But the others did not allow for the leader's new wait, which showed at 350 ms and was mended with [bug 71](bug-71-leader-blamed-for-vouchers.md).

It held for the test's seed, and not for [others](bug-72-files-made-in-vain.md#the-test). With one, the silent cheat cost six terms in 12 s, and the dead one two.

## Why that was not enough

We traced that run. A view costs the slow guardian four fsyncs, which is 124 ms.

1. The wait reaches 124 ms only when a proposal is 744 ms old, and the engine ends a term in which a view is not final in 750. By then twelve proposals were open, and
   the leader went on adding to them. With a dead cheat it slowed down sooner, but half a timeout is too short a wait to work off a queue, so that term was lost too.
2. The slow guardian was still working through those views when the next leader proposed, which cost that one its term.
3. Something was finalized every so often, so the timeouts did not grow. It all began anew, until the terms came to the two that were faulty.

## The second fix

- A leader opens no seventh proposal, unless all before it are certified. Only then does its own timeout run. That caused [bug 85](bug-85-leader-that-waited.md), so it now goes on slowly.
- A term that ends with a proposal more than two timeouts old doubles the timeouts, twice at most. They halve again as they always did.

| also tried | outcome |
|---|---|
| Keep the pace of the slowest peer once a proposal is a timeout old | The cheat cost what a dead one did, which was still two terms. Beside the first rule it changed little. |
| That, and no proposal after the leader has voted to end its term | One or two terms. |
| The first rule alone | No term at 30 ms, but up to nine in 30 s at 38 ms. |

Terms lost in 12 s, and the slowest batch. Before, with seeds 0 to 7. Now, with 16 seeds that we had not used until the fix was finished.

| fsync | dead, before | silent, before | dead, now | silent, now |
|---|---|---|---|---|
| 20 ms | 0, 0.8 s | 0, 0.8 s | 0, 0.7 s | 0, 0.7 s |
| 30 ms | 1 to 2, 3.2 s | 0 to 6, 3.4 s | 0, 1.1 s | 0, 1.1 s |
| 35 ms | | | 1 with one seed, 1.6 s | 1 with five seeds, 1.7 s |
| 38 ms | | | 1, 1.9 s | 1, 2.1 s |

## The tests

In `ordering/src/tests/halts.rs`. `a_cheat_that_reports_and_does_not_vote_costs_no_more_than_a_dead_one` failed without the first fix, and `a_cheat_that_reports_and_does_not_vote_costs_no_more_with_any_seed` without the second.
`a_slow_disk_that_is_needed_does_not_cost_one_term_after_another` fails without the second fix, and with only its first rule. We did not try them on real processes.

## What it cost

Nothing changes while a view is final within 180 ms. Beyond that, blocks are fewer and larger, and a batch waits about a twelfth of that time for the next, where it waited 15 ms.
A cheat that leads can now double its successor's timeouts by leaving a proposal open. Under an honest successor on a quick network they halve after eight views.
We did not measure the peak rate again. No format changed.

## What is left

A slow guardian that is needed still sets the pace, as in [bug 34](bug-34-slow-engine-backlog.md). If its fsyncs take 35 ms or more, a term may be lost before the timeouts fit it, with or without a cheat.
At about 35 ms the cheat makes that likelier. With 41 and 43 ms and a dead guardian, a few runs counted three terms.
