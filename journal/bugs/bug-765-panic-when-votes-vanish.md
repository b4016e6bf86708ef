# Bug 765: a guardian panicked when its votes were deleted

**Found by** a separate test of the operators' tools.

**How it showed.** With `ordering-votes/` deleted under it, a guardian aborted with "unable to prune journal". It recovered at the next start.

**The cause.** The engine panics at any error of its journal, so a fuse keeps errors from it. A missing file was let through, though the engine only deletes files that it has open.

**The fix.** That blows the fuse too. The guardian stops, names the file, and says to start it again. It costs nothing.

**The test.** `damage::votes_that_vanish_under_a_guardian_stop_it_with_a_message`.
