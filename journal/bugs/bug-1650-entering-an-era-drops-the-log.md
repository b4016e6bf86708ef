# Bug 1650: a backup that enters a later era drops blocks with no copy

**Open.** A separate test of recovery found it.

**How it shows.** A restart begins era 1, backups are taken, and an addition begins era 2. Only the backups are left. They discard their logs as they enter era 2, so `recover` shows no backup's true height.
`recover revert 2 --to 0` then passes, where `--to 1` was right, and cannot be undone. Payments that every backup holds are written off, and their tokens pay again. The guide has operators start only copies, so the backups themselves survive.

**The cause.** An engine of another size cannot read the log, so `EraFile::open` discards it, even if the folder has no checkpoint at the handover. After a replacement it cuts the log at the handover's height, and does not check that its block there is the handover's.

**What could mend it.** A folder that has not reached a handover keeps its log aside, and reports its height in its inventory. The survey compares blocks, and not only heights.

**The test,** which is expected to fail. wallet: `a_reversion_is_refused_for_backups_of_a_later_era_although_a_guardian_was_added_since`.
