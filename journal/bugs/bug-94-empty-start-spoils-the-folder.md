# Bug 94: one start on an empty folder spoiled the true one

**Mended.**

**Who found it.** A tester, in a separate review of the operator's tools.

**How it showed.** With two guardians dead, a third came up for 6 s on an empty folder, as if its disk were not mounted yet. It never voted. Back on its own untouched folder it said "this disk is empty or old",
marked that folder, and waited for a quorum that needed itself. The mint stayed closed beside five true folders, 3 times of 3. Had the other two disks been lost, that would have been for good.

**The cause.** A recovering guardian signed [milestones](../rollbacks.md#votes-peers-remember-on-disk). The empty folder had followed the others further than the true one, and the peers showed that back.

**The fix.** Milestones are there to reveal forgotten votes, and a recovering guardian casts none. So it sends the first only at the end of its recovery, which takes a mint that orders without it.

**Our first fix caused a bug,** which another tester found. It sent the first milestone with the first votes. When the guardian's link failed just then, and its true folder was put back, that noticed nothing and voted again in one view.
The guardian was convicted in 4 runs of 5, and never before the fix. Now it votes only once t−1 peers have shown that milestone back.

**The test.** ordering: `a_start_on_an_empty_folder_that_never_voted_does_not_spoil_the_true_folder` found the guardian recovering before the fix.
`a_recovered_guardian_votes_only_once_a_quorum_has_its_milestone` fails with the first fix alone.

**A third review** ran 47 rounds on real processes. Every old folder was noticed, and every recovery ended. By reading it saw that a guardian which had once sent a garbled milestone could never recover, since we checked
the signature of what was shown back. We no longer do: `a_guardian_that_once_sent_a_false_milestone_can_still_recover`. It also suspected [bug 99](bug-99-old-folder-with-a-rotten-log.md).

**What it cost.** A recovery takes one beat and one round trip more. A folder that is replaced by one that has come so far is still old, as it must be.

The tester also saw that the guide's way back from a lost history can leave the mint closed if just five folders are put back, and one of those guardians has voted from its backup. That folder is rightly old. The guide then said to put back all that there are, which caused [bug 107](bug-107-bystanders.md).
