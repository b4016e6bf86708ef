# Bug 94: one start on an empty folder spoiled the true one

**Mended.**

**Who found it.** A tester, in a separate review of the operator's tools.

**How it showed.** With two guardians dead, a third came up for 6 s on an empty folder, as if its disk were not mounted yet. It never voted. Back on its own untouched folder it said "this disk is empty or old",
marked that folder, and waited for a quorum that needed itself. The mint stayed closed beside five true folders, 3 times of 3. Had the other two disks been lost, that would have been for good.

**The cause.** A recovering guardian signed [milestones](rollbacks.md#votes-peers-remember-on-disk). The empty folder had followed the others further than the true one, and the peers showed that back.

**The fix.** Only a voting guardian sends milestones. They are there to reveal forgotten votes, and a recovering guardian casts none.

**The test.** ordering: `a_start_on_an_empty_folder_that_never_voted_does_not_spoil_the_true_folder` found the guardian recovering before the fix.

**What it cost.** Nothing. A folder that is replaced by one that has voted is still old, as it must be.

The tester also saw that the guide's way back from a lost history can leave the mint closed if just five folders are put back, and one of those guardians has voted from its backup. That folder is rightly old. The guide now says to put back all that there are.
