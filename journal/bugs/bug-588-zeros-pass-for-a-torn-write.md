# Bug 588: an unreadable end of the log passed for a torn write

**Mended** before any release. A separate review found it by reading the fix of [bug 402](bug-402-bad-sector-in-a-header.md).

**How it showed, and why.** The last section's header and end could not be read, nor could the watermark. The transcript had zeros for fsynced records, and the log cut them off with no sign of damage.

**The fix.** A section with an unreadable record gets no transcript. The log meets the error, and is moved aside and fetched again, as for any bad sector in a record.

**The test.** recovery: `an_unreadable_log_without_header_or_watermark_is_not_taken_for_a_torn_write`.
