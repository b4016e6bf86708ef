# Bug 65: an author kept honest guardians from fetching its lane

**Partly mended.** A cheat can still cost an honest leader its term, by filling a slow link with its lane, or with a batch that takes voters a second to check. Service goes on.
A separate review of the fix for [bug 32](bug-32-crowded-out-block.md) found it, and later reviews found more ways.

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
- A lane that came in a burst counts against the leader only once a link of 50 Mbit/s could have brought it, which is 1.3 s later at most. This came last, and is [told below](#more-time-for-a-burst).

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

## More time for a burst

A separate review found that the seventh way was open again to two cheats, since [a batch takes t vouchers](bug-15-three-vouchers.md). They complete a quorum of reports, and tell the leader nothing.
It had to check 8 MiB itself, in less than a second. To propose on the word of fewer would bring bug 15 back.

Nobody can tell such a leader from a censor that pretends to be busy. But only its author can send a lane in a burst, so the extra time is for bursts, and not for all that has piled up.
`a_leader_has_time_to_check_a_heavy_lane_that_fewer_than_t_have_vouched_for_to_it` and `a_leader_has_time_to_check_a_heavy_lane_whose_start_came_last` fail without it. In both, the 8 MiB take a second to check.

The cost is that a real censor of a very fast lane keeps its term for longer. `a_leader_that_censors_a_heavy_lane_loses_its_term` bounds that. At peak a lane carries about 4 MB a second.

| the censored lane | its censor is replaced after | now |
|---|---|---|
| light, or 4 MB a second | 1.47 s | 1.47 s |
| 6.4 MB a second | 1.52 s | 1.52 s |
| 12.8 MB a second | 1.52 s | 2.18 s |
| 1 MiB every 400 ms | 1.88 s | 2.03 s |

A separate review of this found that a pause on the author's links makes a burst too. After one of 0.6 s, the censor of a lane of 4 MB a second was replaced in 1.8 s, and after one of 1.5 s in 2.4 s. Before, both took 1.44 s.

## What is left

The bytes must still travel, and on a slow link the honest lanes wait behind them. At 50 Mbit/s that is 1.4 s, and the leader loses its term for keeping *those* waiting.
`a_leader_on_a_slow_link_has_time_to_repair_a_heavy_lane_while_the_others_are_busy` is expected to fail. In `service_goes_on_while_an_author_keeps_heavy_lanes_from_leaders_on_slow_links` no honest batch may take 2 s.

| tried, with eight seeds | terms kept in an idle mint | in a busy one |
|---|---|---|
| More time for a burst | 5 | 0 |
| That, and a repair asks for one answer at a time, so that other lanes pass in between | 0 | 0 |

The second also cost the term on a quick link with round trips of 150 ms, so we dropped it. `a_leader_on_a_slow_link_has_time_to_repair_a_heavy_lane` now passes, but its seed is one of the five:
even an idle mint sends canaries, which wait like any batch. To excuse all lanes while one is heavy would let a leader and one accomplice delay everybody.
And a cheat can [fill such a link](../../docs/security.md) with junk that no other guardian sees.

Voters that need a second to check one batch cost a term too, if its author sends it to the leader alone. The view runs out, and no complaint is involved.
`voters_have_time_to_check_a_batch_that_the_leader_alone_was_sent` is expected to fail. With such a batch for each guardian in turn, one term was lost in 15 s, and no honest batch took over 0.9 s.
We did not try having the leader wait for a quorum's reports, since the author could send it to four and vouch for it itself.

By reading, a separate review found no way to have an honest lane taken for forked, to count a guardian's word twice, or to get more bytes a second out of a peer by `GetStretch`.

## Later

Canaries now wait for a burst's time too, and in an idle mint 29 leaders of 30 keep their terms: see [bug 118](bug-118-lucky-seeds.md).
A trace there showed that a repair is given up after one timeout although its answers are coming, so the leader was sent 22 MiB for 8.

Two of the three tests that were expected to fail now pass, with [the work on full links](../full-links.md). A second request for a lane is small, so a lane that is reported in two parts does not come twice.
And a leader proposes another's batch only once f+1 hold it, so the voters have begun to check it. An author with accomplices can still make up that number.
The leader on a slow link in a busy mint still loses its term.
We leave it so. Its link holds up every honest lane for 1.4 s, and the cheat can repeat that at once. If it kept its term, members would wait each time. A leader on a quicker link ends that.
