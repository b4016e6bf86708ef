# Bug 1237: a disk that filled at once ended the guardian

**Mended.** Separate tests of the core and of the operator's tools found it.

**How it showed.** Another program took the last bytes, or the last inodes. The guardian ended with "ordering could not use its disk", where the manual says that it waits in the phase `disk_full`.

**The cause.** It looked at the free bytes once a second, and went on only if that look came before the failed write. It never looked at the inodes.

**The fix.** After an error of the disk it looks again at once. If the room is spent, it waits, and then opens its folder anew as after any start. If the room is back already, and the error says that there was none, it starts again after a second. Each free inode counts for at most 1 MB of room, so the margin keeps inodes too.

**What is left.** If the disk reports its lack only at `fsync`, or the room is back before the second look and the error does not name its cause, the process still ends, and its service manager starts it again.

**The tests.** recovery: `a_guardian_whose_disk_fills_at_once_waits_for_room` and `a_guardian_whose_disk_has_no_inodes_left_waits_for_room`. They need root or user namespaces.
