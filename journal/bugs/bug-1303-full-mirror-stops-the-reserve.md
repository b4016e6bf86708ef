# Bug 1303: a full mirror stops transfers, deposits and redemptions

**Open.** It is a known cost of [the mirror](../mirror.md#what-got-worse), and has not been run at full size. Nothing is lost.

**How it shows.** A guardian stores at most 2 GiB of the reserve's changes, which is about six million entries. If that much has changed since the keeper's last backup, or more than f guardians are short of disk, no further entry is confirmed. The alert `ReserveUnmirrored` fires. With no transfer fee, [one unit can fill it](bug-231-one-unit-fills-the-reserve.md).

**The cause.** The mirror is a log of changes, and only a backup lets it drop any. It never holds a snapshot in their place.

**The way round.** Run `harbormint reserve backup`, and set a transfer fee.

**The tests.** It has none of its own that is expected to fail. That of bug 231, `one_unit_does_not_grow_the_journal_without_end`, shows the growth. `a_full_log_takes_no_more_of_its_branch_but_gives_way_to_a_new_reserves` passes, and shows the refusal.
