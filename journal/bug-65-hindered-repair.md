# Bug 65: an author kept honest guardians from fetching its lane

**Partly mended.**

## How it showed

A separate review of [bug 32](bug-32-crowded-out-block.md) had a cheat send its lane to all but the leader, and keep the leader from
fetching it. The others took the leader for a censor and ended its term. Nothing keeps a cheat from doing that to each leader in turn.
By reading, a batch that is kept from them all also keeps the timeouts from shrinking, since [bug 42](bug-42-short-timeouts.md) was mended.

Worse, a guardian that had missed a *final* block could be kept from committing it, for as long as the author went on. With f cheats
that sign nothing, members need that guardian's shares.

## The cause

Complaints assume that a leader can fetch whatever a quorum reports. There were four ways to make that false:

1. The author handed the leader one batch after another, and each began the 100 ms of grace anew. Nobody was ever asked.
2. An accomplice reported one dead end after another. Each arrived in time, so it kept its turn for ever.
3. With the lane full, the author pushed out at the others what they had reported.
4. It pushed out at the leader what had come, so that no answer ever fitted. This way also worked against a final block.

## The fix

A repair has one grace, and the next repair goes to the next peer. What a guardian has reported, and what it has of a repair or of a final block, no push crowds out.

## The tests

One for each way, in `ordering/src/tests/repairs.rs`. The leader lost its term in the first three before any of the fix, and in the fourth
with all but the pinning of repairs. `a_final_block_is_fetched_although_an_author_keeps_crowding_it_out` failed with all but the pinning of final blocks.
We did not try them on real processes.

## What it cost

No format changed. Each report walks the lanes' unordered batches once more. We did not measure the peak rate again.
An author that restarts twice with a full window, while nothing is ordered, may have its new batches fetched where they were pushed.

## What is left

An answer holds 1 MiB, and a repair asks for one at a time. With round trips of 80 ms, an author that keeps 8 MiB of valid batches
from the leader, time after time, still costs it its term: `a_leader_has_time_to_repair_a_lane_of_the_largest_batches` is expected to fail.
The other lanes are ordered meanwhile. More patience for heavy lanes would let a real censor hold them back for longer, so we left it.
