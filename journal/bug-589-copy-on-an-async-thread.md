# Bug 589: a segment was copied on an async thread

**Mended** before any release. A separate review found it by reading the fix of [bug 403](bug-403-lost-in-every-log.md).

**How it showed, and why.** The search for chunk hashes in the quarantine may write and fsync a whole transcript. It ran on an async thread, so a guardian with few of them could stall for that long.

**The fix.** The search is offloaded, as the salvage is, and holds the file's turn in the same way.

**The test.** None shows the stall, since that would take a limit on time. The store's tests of repair run the changed call.
