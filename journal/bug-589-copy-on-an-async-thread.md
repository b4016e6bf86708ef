# Bug 589: a segment was copied on an async thread

**Mended** before any release. A separate review found it by reading the fix of [bug 403](bug-403-lost-in-every-log.md).

**How it showed, and why.** The search for chunk hashes in the quarantine may write and fsync a whole transcript. It ran on an async thread, so a guardian with few of them could stall for that long.

**The fix.** If the quarantine has a copy, the search is offloaded, as the salvage is, and holds the file's turn in the same way. It costs a listing of the quarantine for each fetched file.

**A lead.** We first offloaded it for every file. The store's `lost_messages_are_asked_for_again` then ran out of its 300 simulated seconds. The extra task probably changed which messages are lost.
If so, that test holds only for some schedules, and a fetch on a lossy link can take longer than it allows. This was not looked into.

**The test.** None shows the stall, since that would take a limit on time. The store's tests of repair run the changed call.
