# Bug 402: a bad sector in a file's header stopped a guardian

**Mended.** It is what [bug 57](bug-57-unreadable-and-stray-files.md) left. Nothing was lost.

**How it showed.** If the disk gave an error for a file's header, a watermark or `ordering-peers/`, the guardian stopped at each start and named the file.

**The cause.** The test for a bad sector began to read after the header, and the readers of those small files never made it.

**The fix.** The test reads the whole file. At a start, such a file gets a second name in the quarantine, and is replaced at one stroke by a transcript: a new header, and every sector that can be read.
Any other becomes zeros, which the file's reader treats as it does all rot. To move the file aside would have cost the whole log, or all votes, for a header that holds nothing.
A log with unreadable records is [moved aside](bug-588-zeros-pass-for-a-torn-write.md) all the same.
An error that passes, or that a new file meets too, still stops the guardian and changes nothing.

**The cost.** Room for one copy of the file. A header that cannot be read tells no version, so the other files speak for it.
A header that goes bad while the guardian runs may still stop it once, and the next start mends it.

**The tests.** recovery: `a_guardian_starts_although_a_files_header_cannot_be_read`, now for every file at once, and `a_guardian_starts_although_its_watermarks_and_its_peers_votes_cannot_be_read`.
