# Bug 701: another bad sector at each guardian, in one chunk, closed the mint

**Found by** a separate test of the operator's tools.

**How it showed.** Each guardian had another unreadable 4 KiB in the same 256 KiB of a segment. All stayed at "catching up: 0 of 1 MB". Junk in those sectors was repaired.

**The cause.** A repair read each chunk in one call, and dropped all of it on an error. So nobody had a copy to [vote with](bug-400-one-chunk-rotten-everywhere.md).

**The fix.** After an error it reads the chunk 4 KiB at a time, with zeros for a sector that fails. Only the chunk's hash makes it sound, as before.

**The cost.** Up to 64 more reads for such a chunk.

**The test.** recovery: `a_chunk_with_another_bad_sector_at_each_guardian_is_put_together`.
