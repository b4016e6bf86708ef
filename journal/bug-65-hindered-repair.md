# Bug 65: an author kept honest guardians from fetching its lane

**Partly mended.** A cheat can still cost an honest leader its term, if that is too slow to fetch or to check 8 MiB. Service goes on.

## How it showed

A separate review of [bug 32](bug-32-crowded-out-block.md) had a cheat send its lane to all but the leader, and keep the leader from
fetching it. The others took the leader for a censor and ended its term. Nothing keeps a cheat from doing that to each leader in turn.

Worse, a guardian that had missed a *final* block could be kept from committing it, for as long as the author went on. With f cheats
that sign nothing, members need that guardian's shares.

## The cause

Complaints assume that a leader can fetch and propose whatever a quorum reports, in half a second. There were eight ways to make that false.
The first fix closed four, and left the fifth. A second review found the last three.

1. The author handed the leader one batch after another, and each began the 100 ms of grace anew. Nobody was ever asked.
2. An accomplice reported one dead end after another. Each arrived in time, so it kept its turn for ever.
3. With the lane full, the author pushed out at the others what they had reported.
4. It pushed out at the leader what had come, so that no answer ever fitted. This way also worked against a final block.
5. It kept 8 MiB from the leader. An answer holds 1 MiB, so that took 8 to 15 round trips.
6. It kept as much from two voters, and made up the quorum of reports itself. The view ran out while they fetched.
7. A lane is fetched newest first, and the reports counted only for its newest batch. The leader had to check all the rest itself.
8. It forked its lane at every step. Reports are compared by their places, so a quorum always seemed to hold a far one, each time on a branch that was about to lose.

## The fix

- A repair has one grace, and the next repair goes to the next peer. What a guardian has reported, and what it has of a repair or of a final block, no push crowds out.
- One request, `GetStretch`, brings all that is missing of a lane's stretch, in up to 16 answers. Final blocks are fetched as before.
- Reports are applied again to batches that came after them.
- A leader answers for a lane only as far as we hold it ourselves, and not at all for one in which we have seen a fork.

We did not give heavy lanes more patience, since a real censor could then hold them back for longer. No allowance has changed.

## The tests

One for each way, in `ordering/src/tests/repairs.rs`. The leader lost its term in the first three before any of the fix, and in the fourth
with all but the pinning of repairs. `a_final_block_is_fetched_although_an_author_keeps_crowding_it_out` failed with all but the pinning of final blocks.
It lost its term in the fifth, sixth and eighth before the second fix, and in the seventh with all but the third point above.
We did not try them on real processes.

We had read from the code that a withheld batch also keeps the timeouts from shrinking, since [bug 42](bug-42-short-timeouts.md) was mended. We could not show it:
`timeouts_shrink_although_an_author_keeps_its_lane_from_each_leader` passed before the second fix too. Only a batch that f+1 honest guardians hold counts, and the longer the timeouts, the surer a leader is to fetch it.

## What it cost

A new message among guardians. Since a request now buys more answers, each batch in an answer costs its sender 0.1 ms of its allowance.
Each report walks the lanes' unordered batches once more, and every 25 ms a guardian walks them once for each peer. We did not measure the peak rate again.
An author that restarts twice with a full window, while nothing is ordered, may have its new batches fetched where they were pushed.
A leader may leave out a forked lane for ever. Its author is convicted, and has a new lane at its next start.

## What is left

The bytes must still travel. By arithmetic, a leader needs a link that brings 8 MiB in a quarter of a second: 270 Mbit/s, or a little more than the peak rate takes. The fix for [bug 71](bug-71-leader-blamed-for-vouchers.md)
adds up to 250 ms to that. On a slower link an author can still cost it its term. Nobody can tell such a leader from a censor that pretends to fetch, so more time for the one is more time for the other.

A separate review found that the seventh way is open again to two cheats, since [a batch takes t vouchers](bug-15-three-vouchers.md). They complete a quorum of reports, and tell the leader nothing.
It must then check the lane itself, in less than a second. To propose on the word of fewer would bring bug 15 back.

Each has a test that is expected to fail: `a_leader_on_a_slow_link_has_time_to_repair_a_heavy_lane`, at 50 Mbit/s, and `a_leader_has_time_to_check_a_heavy_lane_that_fewer_than_t_have_vouched_for_to_it`.
In `service_goes_on_while_an_author_keeps_heavy_lanes_from_leaders_on_slow_links` six terms were lost in about 10 s, and no honest batch took over 1.2 s.

By reading, that review found no way to have an honest lane taken for forked, to count a guardian's word twice, or to get more bytes a second out of a peer by `GetStretch`.
