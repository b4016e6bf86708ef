# Bug 1155: a restore into the reserve's own folder succeeds, and the reserve never starts

A separate test of the reserve found it on `8c260d9b`. The database was lost, and the keeper restored into the same folder, as the manual says. The start then failed with "11 of the 15 commits", and the restore refused to run again.

**Cause.** The folder's old `commits` stayed, and the restored database got the backup's lower count.

**Fix.** The restored database counts on from the higher of the two. It is a copy until its keeper confirms it, and the guardians' pin shows whether it lacks anything.

**Test.** `test_a_restore_into_the_folder_that_has_lost_its_database_starts` in `lab/blackbox/test_backups.py`.
