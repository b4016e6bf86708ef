# Bug 355: the last release took a marked copy for the original

**Found by** a separate test of the operator's tools.

**How it showed.** `c2d3a44` opened a reserve's folder that was marked as a copy, and made transfers from it.

**The cause.** The tables for [copies](bug-221-reserve-loses-a-credit.md) were added without a new version.

**The fix.** The database is of version 7. One of version 6 gets the new tables and the number, and nothing else changes.

**The cost.** A reserve cannot go back to `c2d3a44`.

**The test.** reserve-server: `a_folder_is_of_a_version_that_no_release_without_anchors_opens`.
