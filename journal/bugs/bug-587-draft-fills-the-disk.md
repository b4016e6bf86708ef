# Bug 587: a failed transcript left the disk full

**Mended** before any release. A separate review found it by reading the fix of [bug 403](bug-403-lost-in-every-log.md).

**How it showed, and why.** If a copy with a ruined header was larger than the room left, its transcript filled the disk, and nothing deleted the draft.

**The fix.** Any error deletes the draft. The disk is still full for a moment. What a kill leaves is replaced and deleted when that copy is next read.

**The test.** disk: `a_transcript_that_finds_no_room_leaves_no_draft`.
