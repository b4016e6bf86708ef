# Bug 1500: a guardian whose mirror was deleted went on saying that it had stored it

**Mended.** Found by reading, for a test of damage to the mirror of a running guardian.

**How it showed.** `mirror/` was deleted while the guardian ran. It went on counting among the t that have stored each entry, and showed a restore nothing, until its next start.

**The cause.** It kept its connection, and SQLite went on writing to the deleted file.

**The fix.** It looks for the file before it names a record and before it stores one, and fetches the copy anew. Rot that a restore or a peer runs into now has the copy fetched anew too, where it waited for the daily check.

**What it costs.** A few `stat` calls for each poll.

**The test.** `test_a_copy_that_is_damaged_while_its_guardian_runs_is_fetched_anew` in `lab/blackbox/test_mirror.py`.
