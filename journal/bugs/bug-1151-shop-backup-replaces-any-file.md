# Bug 1151: `shop backup` replaces any file

A separate review and a separate test of the operator's tools found it on `8c260d9b`. With status 0 it replaced the file with the wallet's words, `wallet.sqlite`, the reserve's backup, and a good backup of the shop with empty books.

**Cause.** The shop had its own copy of the code for backups, without the reserve's guard.

**Fix.** Both use [one `Draft`](bug-1150-backup-replaces-a-later-one.md). The shop replaces only an empty file, or a backup with the same wallet whose orders, transfers and events are all in the books.
The count of commits could not tell which is later: books that come back from an old backup overtake a newer one's count without ever having its orders. The copy also gets SQLite's integrity check.

**Test.** `test_the_shop_replaces_only_an_earlier_backup_of_its_own` in `lab/blackbox/test_backups.py`.
