# Bug 1237: a disk that filled at once ended the guardian

**Mended.** Separate tests of the core and of the operator's tools found it.

**How it showed.** Another program took the last bytes, or the last inodes. The guardian ended with "ordering could not use its disk", where the manual says that it waits in the phase `disk_full`.

**The cause.** It looked at the free bytes once a second, and went on only if that look came before the failed write. It never looked at the inodes.

**The fix.** After an error of the disk it looks again at once. If the room is spent, it waits, and then opens its folder anew as after any start. If the room is back already, and the error says that there was none, it starts again after a second. Each free inode counts for at most 1 MB of room, so the margin keeps inodes too.

**A disk that shows room and has none.** A thin volume, a network file system or a quota may say so only at `fsync`. The guardian then opened its folder anew, and aborted when that sync failed too.
Now the look at a start or after an error also writes and syncs one sector in a nameless file. While the system refuses that for lack of room or quota, the disk counts as full, and the trial is repeated at each look. Meanwhile its pages run on a runtime without the folder. A sound guardian makes one such write at its start.
The flag that says so is new: the free bytes could not hold it, since each look replaces them.

If the room is back before that look and the error does not name its cause, it is a failed write like any other. The process ends, and its service manager starts it again.

**The tests.** recovery: `a_guardian_whose_disk_is_full_only_at_fsync_waits_for_room`, `a_guardian_whose_disk_fills_at_once_waits_for_room` and `a_guardian_whose_disk_has_no_inodes_left_waits_for_room`. The last two need root or user namespaces.
