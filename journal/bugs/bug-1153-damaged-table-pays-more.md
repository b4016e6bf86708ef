# Bug 1153: a damaged table is restored as whole, and refunds 70.00 for 30.00

A separate test of the reserve found it on `8c260d9b`. It flipped one bit in an exported payout's row, in a backup or in the reserve's own file. Nothing noticed, and `cancel` credited the wrong amount.

**Cause.** Each table had its own check for rot, and those of the bank and the tellers had none.

**Fix.** `row_sums.rs` keeps a checksum of every table that the journal's checks leave out, and knows none of them by name, so a later table cannot be forgotten. It is the sum of the rows' hashes, which triggers keep up to date in the same transaction. It is checked at each start, in each backup and at each restore.

We chose that over a checksum in each row, which would have changed every table and the mirror's records, and would miss a lost row. SQLite's checksums of pages need a C extension that is not bundled.

**Cost.** One more table, which is not mirrored. Each changed row of those tables costs a hash and an update, and a start reads them once. The mirror's record of a `REPLACE` now has the deletion too.

**What it does not cover.** Damage that a running reserve reads from its disk is noticed at its next start or backup, and not at that read. A backup that 0.5 wrote has no checksums.

**Test.** `test_damage_in_any_table_stops_a_restore_and_a_start` in `lab/blackbox/test_backups.py` flips a bit in each table that has rows.

**Open** for a running reserve: `test_a_running_reserve_does_not_answer_from_a_damaged_row` in `lab/blackbox/test_open_bugs.py` is expected to fail.
