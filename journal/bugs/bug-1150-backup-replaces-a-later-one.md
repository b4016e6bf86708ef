# Bug 1150: a backup replaces a later one

A separate test of the reserve found it on `8c260d9b`. The keeper went alone, credited 50.00 and made a backup. The machine went back to an image, and the daily timer replaced that backup with the image's state. A restore gave 101.00 of 151.00.

**Cause.** `reserve backup` compared only the key of the file that it replaced.

**Fix.** The reserve and the shop now write through one `Draft` (`crates/anchor/src/backup.rs`), which shows any file that it would destroy to its owner's check. The reserve's check is that the new journal begins with all of the old one. Lengths would not do, since an image that is repaired from records grows along another branch.
A backup that gets a lock on the target's folder also removes the drafts of killed ones, which can hold the key. At first it waited for that lock, and a separate test found that it then hung under `flock`.

**Cost.** A backup reads the ids of both journals. After an adoption that has lost entries, the old backup must be moved away once.

**Test.** `test_the_reserve_does_not_replace_a_later_backup_or_one_of_another_branch` in `lab/blackbox/test_backups.py`.
