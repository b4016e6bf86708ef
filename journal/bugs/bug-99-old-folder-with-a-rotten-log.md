# Bug 99: an old folder with a rotten log was not noticed, and voted twice

**Mended,** in two steps. No fork or wrong answer was seen.

**Who found it.** One tester suspected it, and another showed it, in separate reviews of the fix for [bug 94](bug-94-empty-start-spoils-the-folder.md). It is older than that fix.

**How it showed.** A guardian recovered on an empty folder, and its link failed as it began to vote. Its earlier folder was put back, with one flipped bit in the log. It noticed nothing, proposed again in one view, and was convicted, 4 times of 4.

**The cause.** A milestone was only a height. A guardian whose log has rotted has nothing to hold that against, and ignores it, so that [rot costs no vote](bug-43-three-flipped-bits.md).

**The fix.** A milestone also names the view of the signer's last recovery. Every folder from then on knows a finalization that late, outside its log, and no earlier folder does.

**The test.** ordering: `a_folder_that_was_replaced_is_noticed_though_its_log_has_rotted` found the guardian voting before the fix.

**What it cost.** Eight more bytes in a milestone, on the wire and in `ordering-peers/`.

**A separate review** reran the first case, which was noticed 15 times of 15. In 84 rounds of faults after recoveries no sound folder was taken for old.

## The second step

**What was left.** An old copy of the same folder, with no recovery since, if its log had rotted and peers had saved its milestones but none of its later votes. Its view had not moved.

**The fix.** The view is now that of the last finalization which the vote journal has fsynced, or the mark holds. So it rises as the guardian votes, and a rotten log takes nothing from it.
Of two milestones of one height, peers keep the one with the later view.

The engine reports a finalization after its fsync, except for the one that it starts from, which may have come from a peer. No milestone names that one at this boot, or a power cut would make a sound folder pass for old.
A new release of the engine must be checked for this order.

**The tests.** ordering: `so_is_an_old_copy_of_a_guardian_whose_votes_reach_nobody` found the guardian voting before the fix.
`a_milestone_names_no_finalization_that_a_power_cut_can_take` fails if that exception is taken out. This case was never shown on real processes, and was not run on them.

**What it cost.** No write or fsync of the guardian's own, and no format changed. A milestone is signed again, and saved by the peers, also when only its view has risen.

**What cannot be noticed.** With a rotten log, a milestone shows that a copy is old only if the guardian has journaled a finalization since. Otherwise it is as if no milestone had been heard: see [bug 4](bug-04-missed-rollback.md).

**A review of the last fix** ran its case on real processes. The old copy voted unnoticed 3 times of 3 before, and was noticed 4 times of 4. In 97 rounds of joint kills and storms no sound folder was taken for old.
