# Bug 1153: a damaged table is restored as whole, and refunds 70.00 for 30.00

A separate test of the reserve found it on `8c260d9b`. It flipped one bit in an exported payout's row, in a backup or in the reserve's own file. Nothing noticed, and `cancel` credited the wrong amount.

**Cause.** Each table had its own check for rot, and those of the bank and the tellers had none.

**Fix.** `row_sums.rs` keeps a checksum of every table that the journal's checks leave out, and knows none of them by name, so a later table cannot be forgotten. It is the sum of the rows' hashes, which triggers keep up to date in the same transaction. It is checked at each start, in each backup and at each restore.

We chose that over a checksum in each row, which would have changed every table and the mirror's records, and would miss a lost row. SQLite's checksums of pages need a C extension that is not bundled.

**Cost.** One more table, which is not mirrored. Each changed row of those tables costs a hash and an update, and a start reads them once. The mirror's record of a `REPLACE` now has the deletion too.

A backup that 0.5 wrote has no checksums.

**Test.** `test_damage_in_any_table_stops_a_restore_and_a_start` in `lab/blackbox/test_backups.py` flips a bit in each table that has rows.

## While the reserve runs

Damage that a running reserve read from its disk was noticed only at its next start or backup.

**Fix.** It keeps each row's hash in memory. The same triggers stop it before it commits a change to a row that it has not written, such as the `cancel` of a damaged payout. Each table of up to 256 rows is also checked whole before each of the keeper's calls, and the tellers' tables before each of theirs.

**Cost.** About 25 bytes of memory for each such row, and one more reading of those tables at a start.

**Tests.** `test_a_running_reserve_does_not_answer_from_a_damaged_row` in `lab/blackbox/test_reserve.py`, and reserve-server: `a_rotten_row_of_a_table_of_any_size_is_neither_changed_nor_replaced_nor_deleted`.

## Large tables and indexes

A row of a larger table that was only read, and damage to an index, were noticed at the next start or backup. So `unmatched` could list a wrong amount, and an import could decide by a damaged earlier entry.

**Fix.** `statement` and the bank's commands first check those tables and all their indexes, on a connection of their own to the reserve's database. They refuse if they find damage.

We did not have the reserve check at each call, which would hold up the guardians' rows, and read the tables again for each page of a statement. Views that check each row would take no upsert.

**Cost.** Each such command reads those tables once. On a busy machine, a separate test measured 0.6 s with 50,000 transfers in the books, and 2 to 3.7 s with 200,000, where `dismiss` had taken under 0.1 s. So an import's time grows with old transfers again, though it holds up no other call.

**Tests.** `test_a_running_reserve_does_not_list_a_damaged_row_of_a_large_table` in `lab/blackbox/test_open_reserve.py`, and reserve-server: `an_index_that_differs_from_its_table_is_found_while_the_reserve_runs`.

**Still open:** a keeper whose `--data` has only the key gets no such check, nor do other callers of the API. The last part of the first test is expected to fail.
