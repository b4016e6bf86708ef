# Bug 1247: if only backups of the guardians are left, the guide's restart cannot begin

**Open.** A separate test of the operator's tools found it. All money stays locked in, and no answer is wrong.

**How it shows.** All guardians go back to backups, and the reserve is sound. `recover seal` fails with "no ledger reaches the reserve's rows", although the guide prescribes a restart with `--accept-loss`.

**The cause.** `Survey::longest` never gives up a block that has a row, and a running reserve has rows of nearly every block. It is the refusal of [bug 403](bug-403-lost-in-every-log.md), with no damaged file.

**The way round.** The restart works once the reserve has been restored from a backup that is as old as the guardians'.

**What to try.** t operators could sign for a loss below the rows. The reserve's countersignature and each guardian's check of the restart must then allow it too. It has not been tried.

**The test.** federation: `operators_can_seal_an_era_of_which_only_backups_are_left_beside_a_sound_reserve` is expected to fail.
