# Bug 1502: `reserve confirm` gave up entries made alone, and did not say so

**Mended.** Found by a separate test of the operators' tools.

**How it showed.** Only one guardian had a credit that was made alone, and it was off during a restore. Once it was back, the reserve logged that it lacked entries. The manual's next step is `confirm`, which gave them up, and the guardian's copy was then replaced.

**The cause.** One command was both the last step of every restore, and the word for giving entries up.

**The fix.** `confirm` reads the spare log, and refuses if the folder is known to lack entries. It says to restore again. `confirm --accept-loss` gives them up.

**What it costs.** One option, with the name that `restore` has for the same thing. The audit still says only that the reserve runs from a copy.

**An adoption did the same.** The operators' adoption of a journal stands for `confirm`, and their audit sees only what a pin covers. This was found by reading. The reserve now takes no approval of an adoption while its folder is known to lack such entries, and `recover adopt` shows why. The keeper restores again, or gives them up with `confirm --accept-loss`. That costs one error code, 635. The operators get no option of their own, since only the keeper has the records of those entries.

**The tests.** `test_an_image_does_not_export_again_what_was_exported_alone` in `lab/blackbox/test_alone.py` first has the plain command refused. `test_an_adoption_does_not_give_up_a_credit_that_was_made_alone` is beside it.

**A disk that was mounted late.** A separate test mounted the spare log's disk only after the reserve's start. `recover adopt` passed, and a credit that was made alone was gone. The reserve compared once for each start and backup, and a missing file counted as an empty one.

A file that cannot be read now counts as not compared. An approval of an adoption and `confirm` each read it anew, and refuse if they cannot. A running reserve tries again, so it is outdated after the mount.

**What that costs.** A keeper who moves the folder needs the backups' disk, a new backup or `--accept-loss`. The retries need a time, which no existing one gives: an automount of a missing disk can block for a minute, so the next try waits a thousand times as long as the last took, and at most an hour. A last backup in a folder that the reserve cannot enter blocks an adoption until there is one elsewhere.

`test_a_spare_log_that_is_mounted_late_is_read_before_a_copy_is_vouched_for` shows it.
