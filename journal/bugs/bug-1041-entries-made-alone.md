# Bug 1041: entries that were made alone passed for confirmed, and reached no guardian

**Mended in part.** Found by a separate review, and shown on real programs by a separate test.

**How it showed.** After `go-alone` the keeper credited an account, and was told the same as ever. The disk was lost. The restore called itself whole, and the audit passed.

**The cause.** A reserve that was alone offered its log to nobody, and nothing said that an entry was on one disk.

**The first fix** had each command say that nothing is confirmed, and had guardians that are up store the records. We argued that the rest could not be mended. A separate review rejected that, and lost entries in four ways: to an older image, which guardians confirmed since no pin covered them; with guardians that had restarted, and stored nothing; with the one guardian off during the restore; and with none up. Release 0.5 had noticed the first by chance, through the pin that [bug 1033](bug-1033-alone-takes-deposits.md) took away.

**The fix.**

- A record that is made alone names its *spell*, hidden in its salt, so no format changes. The word itself gets a record, since entries that were waiting for a pin can be told from then on.
- A guardian shows the reserve its last record whenever it reconnects. If that is of a spell and the folder lacks it, the folder is outdated until it is restored or confirmed. Nobody else can seal a record, so one guardian is believed, and each spell counts once.
- A guardian that has restarted follows the mirror as soon as its folder has proved its own.
- Before it answers, a reserve that is alone copies its records to the *spare log*, beside its last backup. Each start reads the last of them, and a restore applies them.

The spare log is a new file, and `spare-log-path` another. A whole backup for each entry would not do for members' transfers, and `last-backup` is a number that release 0.5 reads.

| option | why not |
|---|---|
| Any record that the folder lacks makes it outdated | After an adoption or an accepted loss, guardians rightly hold such records. |
| The image applies the guardians' records by itself | The original may still run, and the book's memory would have to be rebuilt. |
| Letting the pin pass the mirror again | That is bug 1033, and a guardian's restart forgets the move. |
| No entries without a second copy | Members of a mint that has closed for good could not cash out. |

A separate test of this fix had such an image write over the spare log, after a new backup. The reserve now compares a spare log with its folder before it first writes there: `test_an_image_does_not_write_over_the_spare_log`.

**What it costs.** While alone, each commit syncs a second file, and a backup disk that hangs holds the book up. A guardian makes one more call when it reconnects, which a reserve of 0.5 refuses. A cheat that keeps an abandoned record stops the reserve once, until `reserve confirm --accept-loss`.

[A second review](../review-of-the-door-and-six-limits.md) found two more cases that could be mended.

- **The spare log could not be written, and the reserve answered all the same.** A reserve that has had a backup now tries the file before it takes the keeper's word. If a later write fails, the word lapses before any answer of that commit leaves. `go-alone --single-copy` is the way for a mint that has closed for good and has no second disk. No existing option could say that.
- **A spare log that was lost looked like one that had never been made.** Each backup now makes the file, and records where. A restore reads it there and beside the backup, and says so if it is missing. It does not refuse, since a backup that was copied to another machine is the usual case, and nothing could be won back.

A running reserve also compares itself with the spare log after each backup.

A separate test of these changes found three faults.

- **A restored folder kept the spare log of its backup.** A trial restore that went alone then wrote into the real reserve's, which stopped at its next backup, or took the trial's credits in at a restore. A restored folder now has none until its first backup. `test_a_trial_restore_leaves_the_spare_log_alone` shows it.
- **Entries that waited for their pin were told before they were copied,** and lost if the spare log took no record. `go-alone` now copies them before it takes the word, and `test_a_spare_log_that_takes_no_record_…` shows the refusal. They are noticed after an image only once the spell's first record follows them, and such a command does not say "not confirmed".
- **A restore from one folder did not find the spare log of another.** That is mended below.

**What that costs.** One `stat` for each commit. A reserve whose last backup was made by release 0.5, or lies where it cannot write, needs a new backup or `--single-copy` before it goes alone.

A reserve that had never had a backup still went alone with no spare log, and so did a restored folder. The drawn test lost entries that way. One rule now holds: **`go-alone` goes on only with a spare log, or with `--single-copy`.**

- **An image of a restored folder.** The keeper who is refused makes a backup and goes alone, so the last image is from before that backup. A restored folder therefore reads the spare logs that its restore has read, until it has one of its own. It never writes them. Their paths are in the new file `spare-logs-read`: `spare-log-path` names the file to write, and in a mirrored table they made the restored rows differ from the lost ones.
- **Backups in several folders.** Each backup names its spare log, with its last record, in that file and in the spare log before it. The next commit with a line names it in the mirror too, in the new table `spare_logs`. A restore follows all names that are no older than its backup, and says which file is missing. The file's own note shows whether another disk is mounted at the same place.
- **A restore into the old folder** kept `last-backup` and `spare-log-path`, which may be of a later backup. It now reads that spare log, and removes both files: `test_a_restore_into_the_old_folder_forgets_its_last_backup`.
- **An outdated folder could empty the spare log.** `go-alone` copied its records there before it refused. This was found by reading, and it now compares first.

| option | why not |
|---|---|
| A record of its own for the name | If guardians are down, it is a link that only the next backup has, and a restore from the one before cannot pass it. |
| Writing to every folder that has had a backup | A disk that is away gets nothing either, and a trial would write to the real one. |
| A running reserve follows the notes too | A confirmed copy that is tried out would stop the original. |

**What that costs.** A script that runs `go-alone` before any backup needs one, or the option. A backup writes a row to two spare logs, and waits if the earlier disk hangs. A trial restore is outdated once the real reserve has made entries alone. A copy of the folder that is confirmed counts as the reserve, so a restore follows its note too.

**What is open.** An image that starts while its spare log's disk is away is confirmed by guardians that have stored none of those entries. It is outdated once the disk is mounted, but may have paid twice by then. It does see that the file is missing. We did not have it wait, since a backup disk that is unplugged would then stop every start. The logs in `spare-logs-read` are not tried again while it runs. `test_an_image_that_cannot_read_its_spare_log_shows_no_old_balance` is expected to fail.

**What is left.** In these cases no disk that is read, and no guardian, has a trace of the entries.

- An image from before the first backup into the spare log's folder does not know where that is, unless it was restored from there. If no guardian has stored the entries, guardians confirm it, and the loss is noticed only at its next backup there. Until then the image and the guardians hold the same bits as if the reserve had been off. The entries must be entered again.
- A restore from an earlier backup does not know of a later one in another place, if that could leave no note and the guardians have stored no entry since. It leaves no note if the earlier disk was away, or if the folder was restored in between. Each restore says that it needs the latest backup after a time alone.
- The same holds, with nothing to notice it by, if no guardian has stored an entry and both disks are lost. The review let that stand as a limit. `test_a_restore_finds_the_spare_log_or_says_that_it_is_missing` asserts the default.
- With a single copy, which is the keeper's choice, guardians of 0.5 show no record, and an image may have other entries confirmed before it hears of the lost ones.

**The tests.** `lab/blackbox/test_alone.py`: `test_an_image_does_not_erase_a_credit_that_was_made_alone`, `test_a_guardian_that_waits_for_the_mint_stores_what_is_entered_alone` and `test_what_is_entered_with_no_guardian_up_outlasts_an_image_and_the_disk`. For the later fixes, `test_nothing_is_told_alone_once_the_spare_log_cannot_be_written` and `test_an_image_from_before_the_first_backup_finds_the_spare_log`. For the last, `test_an_image_of_a_reserve_that_had_never_had_a_backup_does_not_go_alone`, `test_a_restore_from_another_folder_finds_what_was_entered_alone`, `test_a_restore_learns_from_the_mirror_that_another_disk_has_a_later_backup`, `test_nor_does_an_image_with_a_record_of_its_own`, and harbormint: `nothing_told_is_lost_or_paid_twice_through_drawn_backups_images_lost_disks_and_spells`. The model `mirror` does not have spells.
