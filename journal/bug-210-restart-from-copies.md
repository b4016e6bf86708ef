# Bug 210: a signed restart from backups needed no `--accept-loss`

**Found by** a separate test, on real processes.

**How it showed.** A receipt was given while the reserve was down, and all guardians went back to backups. They waited, as copies. t operators signed a restart, and the note was spent again.
`recover` did not say that every ledger was a copy.

**The cause.** An inventory did not say whether its folder was a copy, and a sealed era made any copy an original.

**The fix.** An inventory says whether its folder is the original, a copy, or blank. If one is a copy, `recover restart` asks for `--accept-loss` unless f+1 are originals or confirmed, since so many include a signer of every receipt.
A blank folder does not count: it may have fetched its ledger from the backups.
At first `--without N` hid N's copy, after the blank ones had done just that. Now a restart with no original among those that count needs the option too.
A folder of an earlier release is an original if it [came with its guardian's row](bug-432-backup-without-state.md).

The anchor that a folder gets at a seal records what the folder was, so a second start does not forget it. That is one more byte in the existing register.
An original's signed inventory has the bytes that it had. The other two end in one more.

**What it costs.**

- An accepted loss also stops the lost receipt from [halting the mint](bug-202-late-receipt.md).
- Current copies must be confirmed before a restart without that option.
- `recover` of `c2d3a44` cannot read the inventory of a copy or a blank folder. A guardian of that release passes for an original.

**What remains.** With no copy among those that count, 1 to f originals still restart without the option, as when six disks of seven are lost. A receipt that has no row is then lost if none of those holds it.
We tried counting a copy though it is left out. A cheat could then force the option, so that was undone.

**The tests.** federation: `a_signed_restart_of_backups_loses_no_receipt_unless_the_loss_is_accepted`, and `a_signed_restart_opens_a_mint_of_copies_of_which_more_than_f_are_confirmed`, which replaces a test that asserted the bug.
Also `a_signed_restart_from_the_only_backup_takes_an_accepted_loss_though_that_is_left_out`. guardian: `a_copy_is_a_loss_unless_more_than_f_folders_are_originals`.

**Expected to fail.** federation: `a_signed_restart_from_one_original_loses_no_receipt_unless_the_loss_is_accepted`.
