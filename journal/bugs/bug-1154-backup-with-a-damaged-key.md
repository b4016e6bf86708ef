# Bug 1154: a backup succeeds with a damaged key

A separate test of the reserve found it on `8c260d9b`. One bit of `identity.key` flipped while the reserve ran. Every later backup ended with status 0 and quieted the alert, and none could be restored.

**Cause.** Only a restore held the key against the database's identity.

**Fix.** A backup gets all the checks of a restore before it is given its name.

**Test.** `test_the_reserve_writes_no_backup_with_a_damaged_key` in `lab/blackbox/test_backups.py`.
