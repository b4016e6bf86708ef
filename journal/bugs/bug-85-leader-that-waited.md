# Bug 85: a leader that waited for its open proposals lost its term

**Mended.** The second fix for [bug 68](bug-68-silent-voter.md) caused it, and a separate review of that fix found it.

## How it showed

In simulation, at 80 ms round trips. Terms lost in 18 s, and the slowest batch, with one or two seeds each:

| | before that fix | with it | now |
|---|---|---|---|
| Every 1.5 s, the leader hears nothing for 400 ms | 0, 0.6 s | 3, 0.7 s | 0, 0.6 s |
| The same for 500 ms | 0, 0.7 s | 12, 0.7 s | 0, 0.7 s |
| One guardian's messages take 350 ms longer, and two cheats cast no vote | 0, 1.0 s | 2, 2.3 s | 0, 1.0 s |
| The same, and they vote in every other second | 0, 1.0 s | 11, 1.9 s | 0, 1.1 s |

No answer was wrong, and service went on.

## The cause

A leader opened no seventh proposal until one was final, or all were certified. That takes open proposals for a queue at a slow voter. But they are also open when votes are merely long on their way.
The voters then finished all six and had nothing to go on with. Their timeouts ran against the leader's wait and the whole trip of its next proposal, where they had only had to cover the gap between two.

The timeouts then doubled, but cheats that voted for a second had them halve again.

## The fix

With six open, a leader still proposes after three quarters of a timeout. It stops once it has itself voted to end the term, which ends only when the slow voter has caught up. See `earliest` in `simplex/questions.rs`.

| also tried | outcome |
|---|---|
| Half a timeout, or five eighths | As good for the cases above, but bug 68 came back in part: up to three terms, or two, at 38 ms an fsync. |
| Go on after voting to end the term | Two or three terms in seven of eight runs at 42 ms, and a batch took 3.4 s at 50 ms. |

## The tests

In `ordering/src/tests/halts.rs`. `a_leader_that_hears_nothing_for_half_a_second_keeps_its_term` and `cheats_that_vote_by_fits_beside_a_distant_guardian_cannot_unseat_the_leader` fail without the fix.
`a_leader_that_has_voted_to_end_its_term_adds_nothing_to_a_slow_voters_queue` holds its second half. We did not try these cases on real processes.

## What it cost

A slow guardian that is needed gets a few more views to work off before the timeouts fit it. The slowest batch in the case of bug 68, with four seeds:

| fsync | before the second fix for bug 68 | with it | now |
|---|---|---|---|
| 34 ms | 3.9 s | 1.4 s | 1.6 s |
| 42 ms | 4.3 s | 1.9 s | 2.0 s |
| 50 ms | 4.9 s | 1.6 s | 2.5 s |

In 24 such runs, at 34 to 60 ms, 24 terms were lost where it had been 23. No format changed.

## What is left

If round trips leap from 80 to between 500 and 800 ms, one to four terms are lost in the next 18 s, while the timeouts grow. This fix spreads them out, and saves none.
Before the second fix for bug 68 it was none to three.
