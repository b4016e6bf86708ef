# Bug 475: the reserve missed a backup that lacked only rows

**Found by** a separate test of the servers.

**How it showed.** After file backups of the reserve and the guardians, a token was received. All rebooted, and each backup was copied over its folder.
The reserve signed that it was no copy, a signed restart needed no `--accept-loss`, and a second payee got the token.

**The cause.** Only a verdict, payout, approval or start replaced the anchor. Reissues bring only rows, so the backup found its anchor.

**The fix.** Rows have an anchor of their own, in `anchor/rows/`. Another thread makes a spare in advance, the next commit with a higher row records it, and that thread then removes the old one and rests for a second.
If rows came during the rest and no call follows, it wakes the book a second later.

| option | why not |
|---|---|
| a row sets `has_news`, at most once a second | That row, and every member's answer behind it, would wait for three more syncs. |
| the book renews the anchor after it has answered | The next rows would wait for them. |
| another thread renews the one anchor | A verdict must remove every older anchor before it is told, and would race with the making of the spare. |

**The cost.** While rows come, three syncs a second off the book's thread, and one more page in a commit. Not measured. A new table, which starts empty and so needs no migration.

**What remains.** A backup from the last two seconds before the reserve stopped can pass for the original, if it lacks only rows. A slow disk adds its syncs to that. To close this, rows would have to wait.

**The test.** reserve-server: `a_backup_that_lacks_only_a_row_is_a_copy_when_it_is_written_over_the_folder`.
