# Bug 1675: the backup of a disk image, in another folder, lost entries that were made alone

**Mended.** A separate test of the last fixes found it, in two forms.

**How it showed.** An entry was made alone, and the machine came back from a disk image. The daily backup then went to another folder than the last. A restore from it left the entry out, with no word. If the backup ran before the reserve started, the image was never found outdated, and the same cash was handed out twice.

**The cause.** Each backup moved the spare log to its own folder. Neither a start nor a restore reads the log of an earlier backup.

**The fix.** A backup first compares the folder with its spare log. While that has entries which the folder lacks, it stays the folder's, and the backup names it. If it cannot be read then, that is the open case of [bug 1041](bug-1041-entries-made-alone.md).

**The test.** `test_a_backup_of_an_image_to_another_folder_keeps_its_spare_log` in `lab/blackbox/test_alone.py`.
