# Bug 1152: a backup replaces a symbolic link, and misses its target

A separate test found it on `8c260d9b`, after another project's bug report. `books` was a link to a backup on another disk. `shop backup books` made it a plain file, and the other disk kept the old backup from then on. `reserve backup` did the same.

**Cause.** Both renamed their draft over the name that they were given.

**Fix.** [`Draft`](bug-1150-backup-replaces-a-later-one.md) follows links to their end, also if the last target is missing, and writes beside that. If the target's folder is missing, as with a disk that is not mounted, the command fails.

**Tests.** `test_a_backup_reaches_the_target_of_a_link` in `lab/blackbox/test_backups.py`, and the unit tests of `Draft`.
