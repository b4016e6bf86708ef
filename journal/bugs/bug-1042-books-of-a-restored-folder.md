# Bug 1042: the keeper could not read a restored folder's books before confirming it

**Mended.** Found by a separate test of the operator's tools, which followed the manual as printed.

**How it showed.** After a restore, `unmatched` and `statement` were refused with "this waits for its keeper".

**The cause.** A copy refused every command of the bank's, also those that only read.

**The fix.** It answers those once guardians have confirmed its journal. An outdated folder still needs `--from-records`, so that its books do not pass for the newest. The manual now says so.

**The tests.** harbormint: `reserve_confirmed::the_keeper_can_read_a_restored_folders_books_before_confirming_it`.
