# Bug 1501: the backup of an outdated image did not restore from a pruned mirror

**Mended.** Found by a separate test of the operators' tools.

**How it showed.** The mirror was past 1 GiB. The reserve came back on an image from before an amendment, and rightly said that it was outdated. The daily backup replaced the good one. No restore then worked, and `--accept-loss` lost a confirmed credit.

**The cause.** Guardians bring an outdated folder the amendments that it lacks. Storing one is a commit with no line, so its log forks and its journal does not. A restore bridged a fork only by replaying the mirror from its first record, which was gone.

**The fix.** If the mirror is pruned, a restore steps back to the record with the backup's last line, and applies the guardians' records from there. So it does not matter what has forked the log, as long as it added no line. A backup also no longer replaces one with the same journal and a longer log, which the mirror may have been pruned to.

**What it costs.** One more call to a guardian whose copy does not go on from the backup. What only the fork had, such as a later era, stays in the restored folder.

**The test.** `test_the_backup_of_an_image_whose_log_has_forked_restores_from_a_pruned_mirror` in `lab/blackbox/test_alone.py`. The rule about the longer log has none.
