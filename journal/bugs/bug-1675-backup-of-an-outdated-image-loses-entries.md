# Bug 1675: the backup of an outdated image, in another folder, lost entries that were made alone

**Mended.** A separate test of the last fixes found it.

**How it showed.** A credit was made alone, and the machine came back from a disk image, which the spare log showed to be outdated. The daily backup went to a folder with its date. A restore from that left the credit out, with no word.

**The cause.** Each backup moved the spare log to its own folder, and a restore reads no log of an earlier backup.

**The fix.** A folder that is known to lack such entries keeps its spare log, and its backups name that one.

**The test.** `test_a_backup_of_an_outdated_image_elsewhere_keeps_its_spare_log` in `lab/blackbox/test_alone.py`.
