# Bug 1700: a restore from an earlier backup gave up what the spare log had

**Mended.** Found by a separate test of the operators' tools.

**How it showed.** The guardians were down, one credit waited, and the daily backup ran. The keeper went alone and made another credit. A restore from the backup before left that out, said so once, and exited with 0. `confirm` and the audit passed.

**The cause.** The spare log began after the last backup, so the credit that had waited was a link that only that backup had. The restore then gave the later entries up without the keeper's word.

**The fix.** The spare log begins 1,000 records before the last backup's end. If a gap is still left, the restore refuses, and names the file. `--accept-loss` gives the entries up.

A reserve that has started with no guardian up does not know how much they have stored, and the whole log can be 2 GiB. So the overlap is a fixed number.

**What it costs.** `go-alone` copies those records once, which is about 350 kB for plain entries. If entries that were made alone have been given up, a restore from a backup of before that needs `--accept-loss` while the spare log still has them.

**The test.** `test_an_earlier_backup_reaches_the_spare_log_or_is_refused` in `lab/blackbox/test_alone.py`.
