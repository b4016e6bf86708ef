# Bug 100: rot in the marks of three guardians closes the mint for good

**Mended,** at the second try: see [the fix](#the-fix). No answer was wrong.

**Who found it.** A tester, in a separate review of the fix for [bug 99](bug-99-old-folder-with-a-rotten-log.md). It is older than that fix.

**How it showed.** One bit was flipped in `ordering-standing/` at three of seven. All three took their folders for lost, and waited for a quorum that needed them: 4 times of 4 with the newer file's body, and 3 of 3 with a header's padding.
With two guardians, or the older file's body, the mint served. It is [bug 43](bug-43-three-flipped-bits.md) by another file.

**The cause.** The mark that a folder is whole is in only one of the two files. And a bad header sends both to the quarantine.

**The test.** ordering: `rot_in_one_mark_costs_no_vote` was expected to fail.

**What was tried.** We built this: every mark goes into both files before anything relies on it, a file with a bad header or sector is moved aside alone, and a start that finds the two unlike writes the mark again.
The test above then passed, with three new ones. On real processes the mint served after each of the tester's cases: either body, with and without a recovery before, and either header.

**Why that was left out.** Three of ordering's 160 tests then failed, in which no mark is damaged. The one more fsync in a new folder shifts the schedule of every seeded run.

| test | how it failed | on other seeds, without the fix | with it |
|---|---|---|---|
| `a_leader_that_has_voted_to_end_its_term_adds_nothing_to_a_slow_voters_queue` | two terms lost, not one | failed 3 of 3 | 2 of 3 |
| `a_leader_on_a_slow_link_has_time_to_repair_a_heavy_lane` | the leader lost its term | failed 2 of 3 | 3 of 3 |
| `any_two_deaths_stall_the_others_for_well_under_half_a_second` | one stall was over its limit | failed 0 of 9 | 0 of 6 |

So the first two hold by the luck of their seed. The third is not explained. Two other placings of the write failed some of these, and `a_guardian_catches_up_on_a_link_that_is_mostly_taken_by_live_traffic`, which failed on 1 other seed of 3 without the fix.
We changed no seed or limit. Those failures must be mended first.

**The votes.** The tester also closed the mint once with a header's padding in `ordering-votes/` at three guardians. The fix above does not cover that: P31 says that damaged votes mean recovering, and rot in an open view's votes does the same.
Zeroing bad padding would spare only that one place. It was not built.

## The fix

The tests came first: [bug 118](bug-118-lucky-seeds.md). Then we looked for every file in which one bit cost more than it lost.

| one bit in | before | now |
|---|---|---|
| a mark | recovering | The mark is in a `Register`: two copies, each with a sequence number and a hash, both fsynced before anything relies on them. A start repairs one from the other. If both are sound and differ, `Recovering` wins. |
| any header | the file was lost, and with it the whole log or journal | A header holds only the version, so it is written anew. |
| an open vote | recovering, though the page's spare was sound | The spare is taken, if it holds all that the watermark says was fsynced. |
| the stamp of a page of votes | recovering | The same, if the spare is whole. |

A section of votes that is beyond repair is moved aside alone, and costs the vote only if its view is undecided. `VoteLog::open` gives that one verdict, `Intact` or `Suspect`.
The quarantine still gets a copy of what has rotted, so operators hear of a failing disk.

**Which headers.** Only one with at most one wrong byte in its twelve, and any padding. We first meant to rewrite every invalid one. But a later version with a flipped bit must not pass for ours,
and a file that is zeros throughout would then look like a torn write.

**A wrong guess.** At first any stamp in either copy was enough. `rot_in_a_long_view_is_mended_or_noticed_after_a_power_cut` showed that this missed rot in both copies and one stamp.

**What did not move to the register.** The two watermarks and the peers' last votes are written with every vote and not fsynced, and a guardian does without them. A register would add two fsyncs there.
Checkpoints, proofs and the halt are written once, and peers have them too. The era is in one.

## The tests

recovery: `bit_flips::` flips the same bit at all seven real guardians: four places in the header of every file, and the start, middle and end of each kind of contents.
The mint serves, except after a flip in the log or in a segment's entries. Then every guardian names the file and `harbormint recover`, and keeps a copy. Proofs and the halt are not flipped there.
ordering: `no_flipped_bit_in_a_long_view…` tries each of 8,192 bytes of a section.

Four tests needed a file to be lost, and now do it more harm, with the same assertions. In recovery, `damage::a_damaged_ordering_log…`, `damage::a_damaged_record_of_votes…` and `strays::stray_files…` spoil two bytes of a header,
or all of a section of votes. In ordering, `rot_in_any_open_vote…` expects a repair for one copy, and recovery for both.

## What is left

A flip in every guardian's log still closed the mint. That has [its own entry](bug-every-log-damaged.md).

A folder of `977a911` whose only mark has rotted before the upgrade is still taken for lost.
