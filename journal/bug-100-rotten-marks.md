# Bug 100: rot in the marks of three guardians closes the mint for good

**Open.** It is beyond f, where P33 allows a halt. No answer was wrong.

**Who found it.** A tester, in a separate review of the fix for [bug 99](bug-99-old-folder-with-a-rotten-log.md). It is older than that fix.

**How it showed.** One bit was flipped in `ordering-standing/` at three of seven. All three took their folders for lost, and waited for a quorum that needed them: 4 times of 4 with the newer file's body, and 3 of 3 with a header's padding.
With two guardians, or the older file's body, the mint served. It is [bug 43](bug-43-three-flipped-bits.md) by another file.

**The cause.** The mark that a folder is whole is in only one of the two files. And a bad header sends both to the quarantine.

**The test.** ordering: `rot_in_one_mark_costs_no_vote` is expected to fail.

**What was tried.** We built this: every mark goes into both files before anything relies on it, a file with a bad header or sector is moved aside alone, and a start that finds the two unlike writes the mark again.
The test above then passed, with three new ones. On real processes the mint served after each of the tester's cases: either body, with and without a recovery before, and either header.

**Why it is not in.** Three of ordering's 160 tests then failed, in which no mark is damaged. The one more fsync in a new folder shifts the schedule of every seeded run.

| test | how it failed | on other seeds, without the fix | with it |
|---|---|---|---|
| `a_leader_that_has_voted_to_end_its_term_adds_nothing_to_a_slow_voters_queue` | two terms lost, not one | failed 3 of 3 | 2 of 3 |
| `a_leader_on_a_slow_link_has_time_to_repair_a_heavy_lane` | the leader lost its term | failed 2 of 3 | 3 of 3 |
| `any_two_deaths_stall_the_others_for_well_under_half_a_second` | one stall was over its limit | failed 0 of 9 | 0 of 6 |

So the first two hold by the luck of their seed. The third is not explained. Two other placings of the write failed some of these, and `a_guardian_catches_up_on_a_link_that_is_mostly_taken_by_live_traffic`, which failed on 1 other seed of 3 without the fix.
We changed no seed or limit. Those failures must be mended first.

**The votes.** The tester also closed the mint once with a header's padding in `ordering-votes/` at three guardians. The fix above does not cover that: P31 says that damaged votes mean recovering, and rot in an open view's votes does the same.
Zeroing bad padding would spare only that one place. It was not built.
