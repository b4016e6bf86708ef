# Bug 475: the reserve missed a backup that lacked only rows

**Found by** a separate test of the servers.

**How it showed.** After file backups of the reserve and the guardians, a token was received. All rebooted, and each backup was copied over its folder.
The reserve signed that it was no copy, a signed restart needed no `--accept-loss`, and a second payee got the token.

**The cause.** Only a verdict, payout, approval or start replaced the anchor. Reissues bring only rows, so the backup found its anchor.

**The fix.** Every commit that changes anything replaces the anchor before it is answered. That also covers eras and amendments that guardians bring.

| option | why not |
|---|---|
| a second anchor for rows, which another thread replaced once a second | We built this first, so that no answer would wait. A backup of the last two seconds still passed for the original. It took a thread, a table and two flags, which are gone. |
| one file, renamed after each commit | One sync in place of three. But where files have no time of birth, a rename changes what tells them from a copy. |

**The cost.** A commit with a row has three more syncs, and members' answers wait for rows. We timed only that pattern of syncs, 60 times a run on a loaded disk:
the median rose from 1.4 to 2.9 ms, and in a second pair of runs from 0.4 to 2.4 ms. The mint's latency was not measured.

**The test.** reserve-server: `a_backup_that_lacks_only_a_row_is_a_copy_when_it_is_written_over_the_folder`, which stops the reserve as soon as it has taken the row.
