# Bug 589: a segment was copied on an async thread

**Mended** before any release. A separate review found it by reading the fix of [bug 403](bug-403-lost-in-every-log.md).

**How it showed, and why.** The search for chunk hashes in the quarantine may write and fsync a whole transcript. It ran on an async thread, so a guardian with few of them could stall for that long.

**The fix.** If the quarantine has a copy, the search is offloaded, as the salvage is, and holds the file's turn in the same way. It costs a listing of the quarantine for each fetched file.

We first offloaded it for every file, which brought [bug 700](bug-700-lost-asks-held-the-window.md) to light.

**The test.** store: `a_fetch_opens_no_copy_in_the_quarantine_on_its_own_thread`. It notes which threads open a copy, so it needs no clock. It fails if the search is not offloaded.
