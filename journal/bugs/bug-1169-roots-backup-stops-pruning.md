# Bug 1169: after a backup by root, the mirror never shrinks

A separate review suspected it, and a separate test of the operator's tools showed it on `8c260d9b`, past 1 GiB of mirror. The backup ended with status 0 and looked fresh. By the code, transfers stop at 2 GiB.

**Cause.** The backup wrote `last-backup` so that only its owner could read it. The reserve, which runs as another user, took that for no backup at all.

**Fix.** Anybody who can enter the folder can read that file, which holds only a record's number.

**Test.** `test_the_reserve_can_read_the_stamp_of_another_users_backup` in `lab/blackbox/test_backups.py`.
