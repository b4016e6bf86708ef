# Bug 335: a kill in an index build filled the disk for good

**Found by** a separate test of storage.

**How it showed.** With 20 million spent notes and a disk 15% larger than the folder, one kill during the index's build left the guardian in `disk_full`. No restart helped. Without the kill it was live in 4 s.

**Cause.** There were two. The files that were in `index/` at the start were all spared until the new build had ended, so the disk had to hold two builds. And a start waited for half the margin, while a running guardian may go down to a quarter of it. So one that was killed between the two never ran the code that deletes its leftovers.

**Fix.** The files that are not adopted are deleted before anything is built. A start waits only if a running guardian would have stopped. So whatever fitted before a kill fits after it.

**Cost.** None on the path of a reissue. A folder that an earlier release has already left with less than a quarter of the margin still waits: delete its `index/`.

**Tests.** `what_a_killed_build_has_left_is_deleted_before_the_next_one_writes` and `a_guardian_that_was_killed_starts_with_as_little_room_as_it_ran_with`.
