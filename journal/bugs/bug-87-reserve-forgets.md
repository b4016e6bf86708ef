# Bug 87: the reserve forgot its answers after one flipped bit, or without one file

**Mended,** in that it now stops and says so. One disk cannot give back what it has lost.

**Who found it.** A tester, in a separate review of the operator's tools.

**How it showed.** With one bit flipped in `reserve.sqlite-wal`, the reserve started and signed a shorter journal. A member's payout of 300 was gone and never made again, or a credited deposit was back in the
depositor's account. A stopped reserve that was moved without that file had forgotten everything, and without `reserve.sqlite` it began a new ledger under the old key and deleted the log.
A flipped bit in a balance was signed as true, and became notes.

**The cause.** Up to 128 MiB of commits are only in SQLite's log, which takes a bad frame for a torn write and drops all that follows. Nothing outside the database said how far it had come.

**The fix.** The database counts the commits that change anything. That number is synced to the file `commits` after the commit and before its answers (`watermark.rs`). The file is made before the key, so a key without it is no new reserve.
At the start, a connection that leaves the log alone reads the count. If that is lower, the reserve names the database and exits. [Its page](../../docs/reserve.md#its-folder) says what to do.
The same connection has SQLite check its pages, and holds each id, refusal and balance against the journal or a checksum (`rot.rs`).

**The test.** federation: `a_reserve_that_has_lost_an_answer_does_not_start_and_deletes_nothing` does six kinds of harm. Before the fix the reserve started after the first.
reserve: `a_database_with_a_rotten_row_is_refused` failed too.

**What it cost.** A second sync for each commit that changes anything, version 4 of the database, and a start that reads all of it. 
On a busy machine that start took 4.4 s for a million movements, and 19 s for four million, or 47 s from a cold disk. The sync was not timed.

**A separate review** injected 561 kills and errors into first and second starts. No sound reserve refused to start, and none lost an answer.

**What is left.** A whole folder from a backup cannot know that it is old. Rot while it runs is noticed only at the next start. Rot in a signature was noticed only by an audit, which became [bug 110](bug-110-rotten-receipt.md). Rot in a payer's list became [bug 114](bug-114-rotten-list-of-transfers.md). The other lists that point into the journal, and the mints' files, get only SQLite's own check.
No promise covers these, and the reserve is a simulation.
