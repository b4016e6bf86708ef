# Bug 122: a failed unlink passed for done, and a log on another file system was not synced

**Mended.** A separate review of the dependencies found both.

**The unlink.** commonware reports every error of `remove_file` as a missing file. Pruning went on to the next section and left a hole, for which the next start moved a sound log aside.
Our disk now passes that error on only if the path is gone. Otherwise the guardian stops and names the file, and its next start finds a whole log.
The test is disk: `a_file_that_cannot_be_deleted_does_not_pass_for_gone`. We also made one unlink fail with EIO in a real guardian.

**The sync.** After a kill, a start relies on bytes that may be only in the page cache. Our `sync()` calls there do nothing on a real disk, since commonware skips them for a handle that has not written.
What covers us is its one `syncfs` of the data folder. So a start now fsyncs each file that lies on another device. The calls stay, since simulated disks need them.
To refuse such a folder was as short, but would have stopped guardians that keep their log on a quicker disk.
We saw the fsync in a traced start. No test in the suite covers it, and no power cut was staged.
