# Bug 04: a slow guardian misses its own rollback

**Mended.** [An old disk that answered](../rollbacks.md) has how it showed, the cause, the fix and its cost. No answer now depends on
a rollback being noticed. This entry is about the votes.

## Which forgotten votes no design can notice

Let a guardian's folder be put back, and let at most f honest peers have saved anything that it signed after the copy. Compare a second run, in which it
simply crashed when the copy was made, and those peers are down. Its disk is the same in both, and so is what the other t−1 tell it, cheats included.
In the second run it is sound and makes the quorum, so it must vote, or no joint restart could end. So it votes in the first run too.
With f+1 such peers, any t−1 include one, and it notices.

It then signs only above the newest finalization that its own disk or any peer shows. A double vote in a later view is one of the f faults, and forks nothing.

## The tests

The chaos test excused a rolled-back guardian from everything. It now records the votes that each rollback forgets, and looks for them in the peers' fsynced files.
Only a double vote in the view of such a vote is excused, and only if at most f honest peers had saved any of them. Otherwise the guardian is held to every rule.
The simulator no longer excuses a panic after a disk error.

So changed, chaos seeds 0 to 199 pass, and so do 200 mixed seeds of the simulator, 48 of its `rollback` family, and the probe's `old_folder_of_a_far_guardian`.

We took two parts of the fix out, and ran ordering's `rollbacks::`. With milestones ignored, `a_guardian_whose_votes_reach_nobody_notices_by_its_milestone` and `any_one_folder_that_is_old_or_missing_at_all_guardians_is_noticed` fail.
With `ordering-peers/` not read at a start, all passed: the far guardian's last messages were still on their way, and told its peers again.
`a_far_guardian_notices_its_rollback_after_all_have_lost_power` now also waits until those are gone, and then fails.

## What is left

The simulator excuses a double vote after any rollback that went unnoticed, without asking what the peers had saved. Its `rollback` family, in which they have saved enough, demands noticing.
