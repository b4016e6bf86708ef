# When vouchers do not come

**Problem.** A guardian that is not among the first f for a lane waits 150 ms for each f before it, in
the hope of their reports. The ordering tests did not show what that costs, since their validator
checked everything at once. Once it waited as the real one does, two cheats unseated an honest leader.

A report names only a tip. So it vouches for nothing at a guardian that lacks a batch between that
tip and its own, and an author decides who lacks what.

The longest that a batch took to be ordered, simulated, with seven guardians, 80 ms round trips and
two cheats that do not vote:

| one cheat's lane | before | after |
|---|---:|---:|
| is sent to all | 236 ms | 236 ms |
| lacks every fifth batch at one guardian | 801 ms | 366 ms |
| comes six batches late at one guardian | 854 ms | 372 ms |
| lacks every other batch at the leader and one more | 1,562 ms, leader unseated | 696 ms |
| is sent to the leader alone | 1,048 ms | 886 ms |

**Chosen.** A batch that had to be fetched is checked at once. A peer that reports a later place
without vouching leaves the line. A cheat can take only itself out of the line that way.

**A wrong guess.** That was to mend `authors_that_withhold_batches_cannot_unseat_an_honest_leader`,
and did not. The voters had asked the cheat for the batch as a repair, and did not ask the leader
until that timed out. Now a block's need replaces such a request.

After both changes, 40 random patterns of withheld batches and reports unseated no leader, and the
slowest batch took 1.1 s.
