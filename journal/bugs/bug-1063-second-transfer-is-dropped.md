# Bug 1063: a second equal transfer was dropped, or withheld for a false reason

**Mended.** Found by a separate review, and by two separate tests of the keeper's tools.

**How it showed.** Two transfers under one bank reference that differed only in `UETR` and `TxId` counted as one. Of two equal transfers in one file, the second was listed as seen in "another file", if each day was a `Stmt`, or if 1,000 others lay between them.

**The cause.** A sighting kept none of the bank's ids. It named a `Stmt` and not a file. Known entries went first only within one call of 1,000 transfers.

**The fix.** A sighting has those ids and the hash of the file. The command first asks which entries are known, and sends those first.

**The cost.** One more call for each 10,000 entries.

**The tests.** harbormint: `transfers_that_one_file_or_the_banks_ids_tell_apart_are_not_dropped` and `a_long_file_that_shows_two_equal_transfers_credits_both`.
