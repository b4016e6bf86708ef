# Bug 1247: if only backups of the guardians were left, the guide's restart could not begin

**Mended,** as is [bug 1451](bug-1451-backups-of-an-earlier-era.md), its rest. A separate test of the operator's tools found it. All money stayed locked in, and no answer was wrong.

**How it showed.** All guardians went back to backups, and the reserve was sound. `recover seal` failed with "no ledger reaches the reserve's rows", although the guide prescribes a restart with `--accept-loss`.

**The cause.** Neither `recover` nor the reserve ever gave up a block that had a row, and a running reserve has rows of nearly every block.

**The fix.** A restart that accepts a loss may lie below the rows. Any other is refused as before, by both. Guardians needed no change, since the rows of an ended era are void.

A seal is allowed whenever some restart can follow, so `recover seal` now says that every ledger is short of the rows, and goes on. It loses nothing: operators who then find the true folders restart from those.

[A separate review](../review-of-the-door-and-six-limits.md) found two slips in that. With `--without N`, where only N reaches the rows, `recover restart` said that it keeps every receipt up to there. And `recover seal` stopped listening once any t had answered, even below the rows.
Both are mended, as `a_ledger_that_is_left_out_does_not_count_as_reaching_the_rows` and `a_seal_waits_for_the_last_guardian_only_while_the_others_are_below_the_rows` show.

**The cost.** `--accept-loss` can now give up receipts that the reserve has recorded. The reserve must run this release for that.

**The tests.** federation: `a_restart_that_accepts_a_loss_reopens_backups_beside_a_sound_reserve`, and `a_restart_below_the_rows_is_refused_and_the_true_folders_still_reopen_the_mint`.
