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

**What it costs.** While alone, each commit syncs a second file, and a backup disk that hangs holds the book up. A guardian makes one more call when it reconnects, which a reserve of 0.5 refuses. A cheat that keeps an abandoned record stops the reserve once, until `reserve confirm`.

**What is left.**

- With no guardian up, an entry is lost unnoticed if the spare log is lost too, or was never written: the reserve has had no backup, or cannot write beside it. `go-alone` says so. No other disk then has the entry.
- If only guardians have the entries, and the image has others confirmed before it hears of them, the loss is noticed, and they must be entered again.
- An image from before the first backup into the spare log's folder does not know where that is. With no guardian up, it erases those entries unnoticed, unless it goes alone or restarts after a backup into that folder. `test_an_image_from_before_the_first_backup_finds_the_spare_log` is expected to fail.
- Guardians of 0.5 show no record.

[A second review](../review-of-the-door-and-six-limits.md) found the first of these a limit only if every disk that had the entry is lost: no guardian stored it, the reserve's disk and the spare log's are both gone, and no member shows a signed verdict. No test asserts that default yet. The other points are no such limit, and neither are these:

- The reserve knows before it answers that the spare log was never written, or cannot be written any more. It could refuse, unless the keeper has asked for a single copy.
- If the backup survives and the spare log beside it does not, a restore notices nothing. It would if each backup made the file, and recorded that it had.

**The tests.** `lab/blackbox/test_alone.py`: `test_an_image_does_not_erase_a_credit_that_was_made_alone`, `test_a_guardian_that_waits_for_the_mint_stores_what_is_entered_alone` and `test_what_is_entered_with_no_guardian_up_outlasts_an_image_and_the_disk`. The model `mirror` does not have spells.
