# Bug 1451: backups from before the present era cannot restart the mint

**Open, and no fix was tried.** It is the rest of [bug 1247](bug-1247-only-backups-cannot-restart.md), and was found while that was mended. All money stays locked in, and no answer is wrong.

**How it shows.** Only backups are left, and a signed restart or a change of guardians came after all of them. The reserve is sound, and moves them to its era. `recover seal` fails with "no ledger reaches block N, at which this era began".

**The cause.** No restart goes back behind an earlier one. Guardians find a block's era and roster by its height, and an old ledger has no shares for a newcomer.

**The way round.** The reserve goes back to a folder of the backups' era too, and the guardians start from fresh copies of their backups.

**What to try.** The present operators could sign that the earlier era goes on, as a step of the eras. Every reader of eras would have to know that step.

**The test.** federation: `operators_can_seal_an_era_that_is_later_than_every_backup` is expected to fail.
