# Bug 430: a leftover run file opened a known copy

**Found by** a separate review, by reading. A test then showed it on real processes.

**How it showed.** All guardians were backed up, and then served with another run folder, as after a move. They gave a receipt while the reserve was down.
The backups were started with the first run files, and the note was spent again.

**The cause.** The gate looked at the anchor only when the rows were the opener. [Bug 207](bug-207-unheard-rollback.md) had weighed the run file against a conviction, and missed the double spend.

**The fix.** Only a fresh block opens a copy. The same goes for a folder whose log ends before the height that its anchor records.

**What it costs.** More than f folders that are moved without a reboot need `--confirm-copy` too. The guide asked for that already.

**The tests.** federation: `run_files_that_are_left_over_open_no_backups`. guardian: `only_a_fresh_block_opens_a_copy`, which in its earlier form asserted the bug.

**Tests that changed.** Two of the recovery suite, and the probe's scenes that end in `rescued`, brought the true folders back as copies. They now keep the anchor by a hard link, and assert what they did.
