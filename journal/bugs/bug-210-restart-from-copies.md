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

## Too few originals

With no copy among those that count, 1 to f originals still restarted unasked, as when six disks of seven are lost. A receipt that had no row was lost if none of those held it.
`recover restart` now says so, and signs only with `--accept-risk`. Nothing but f+1 originals rules the loss out. These two histories leave the same survivor and the same reserve:
both are cut off for a minute, and then the other disks are lost. In one, the others gave a receipt in that minute.

| option | why not |
|---|---|
| Ask for `--accept-loss` | It writes off every earlier receipt. A lost one would never halt the mint, so operators would not learn of it, even while a folder that holds it can be found. |
| Let `--accept-loss` write off only if a loss shows | Operators with the same option would sign different motions, as a cheat chooses. And one who knows of a loss could not write it off. |
| Count a copy though it is left out | We tried that. A cheat could then force the option. |

**What it costs.** A restart from a lone survivor takes one more option. The motion is the same as before.

It counts what passes for an original: [an image](bug-203-images-without-rows.md), a cheat, or [a folder that `c2d3a44` has filled](bug-432-backup-without-state.md).

**The tests.** federation: `a_signed_restart_of_backups_loses_no_receipt_unless_the_loss_is_accepted`, and `a_signed_restart_opens_a_mint_of_copies_of_which_more_than_f_are_confirmed`, which replaces a test that asserted the bug.
Also `a_signed_restart_from_the_only_backup_takes_an_accepted_loss_though_that_is_left_out`. guardian: `a_copy_is_a_loss_unless_more_than_f_folders_are_originals`.
For too few originals, federation: `a_signed_restart_from_one_original_loses_no_receipt_unless_the_risk_is_accepted`, and `a_loss_beyond_the_rows_halts_the_new_era_until_the_operators_accept_it`.
guardian: `at_most_f_originals_are_a_risk_whose_acceptance_writes_nothing_off`. The tests and scenes that restart from a lone survivor, and the simulator's operators, now give the option.
