# Bug 99: an old folder with a rotten log was not noticed, and voted twice

**Partly mended.** No fork or wrong answer was seen.

**Who found it.** One tester suspected it, and another showed it, in separate reviews of the fix for [bug 94](bug-94-empty-start-spoils-the-folder.md). It is older than that fix.

**How it showed.** A guardian recovered on an empty folder, and its link failed as it began to vote. Its earlier folder was put back, with one flipped bit in the log. It noticed nothing, proposed again in one view, and was convicted, 4 times of 4.

**The cause.** A milestone was only a height. A guardian whose log has rotted has nothing to hold that against, and ignores it, so that [rot costs no vote](bug-43-three-flipped-bits.md).

**The fix.** A milestone also names the view of the signer's last recovery. Every folder from then on knows a finalization that late, outside its log, and no earlier folder does.

**The test.** ordering: `a_folder_that_was_replaced_is_noticed_though_its_log_has_rotted` found the guardian voting before the fix.

**What it cost.** Eight more bytes in a milestone, on the wire and in `ordering-peers/`.

**What is left.** An old copy of the same folder, with no recovery since, if its log has rotted and peers have saved its milestones but none of its later votes. Those share a connection, so that is rare.
`so_is_an_old_copy_of_a_guardian_whose_votes_reach_nobody` is expected to fail. The log's height could be kept outside the log, synced before each milestone. That has not been tried.

**A separate review** reran the first case, which was noticed 15 times of 15. In 84 rounds of faults after recoveries no sound folder was taken for old.
