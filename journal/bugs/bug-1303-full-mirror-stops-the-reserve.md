# Bug 1303: a full mirror stops transfers, deposits and redemptions

**Open.** It is a known cost of [the mirror](../mirror.md#what-got-worse), and has not been run at full size. Nothing is lost.

**How it shows.** A guardian stores at most 2 GiB of the reserve's changes, which is about six million entries. If that much has changed since the keeper's last backup, or more than f guardians are short of disk, no further entry is confirmed. The alert `ReserveUnmirrored` fires. One member [can no longer fill it](bug-231-one-unit-fills-the-reserve.md) in less than some months.

**The cause.** The mirror is a log of changes, and only a backup lets it drop any. A snapshot in their place would not help: nearly all changes are lines of the journal, which it would have too. To drop records that no backup has would confirm entries that a lost disk then takes.

**The way round.** Run `harbormint reserve backup`.

**The test.** `a_full_mirror_holds_transfers_until_a_backup_covers_its_oldest_records` shows the wait and its end. Its check that the transfer does not wait is expected to fail.
