# Bug 432: a backup without the record of its anchor passed for the original

**Found by** a separate review, by reading. A test showed it on real processes.

**How it showed.** A receipt was given while the reserve was down. More than f guardians went back to backups that lacked `state/`. They opened on the rows, and called the note unspent.
A backup that `c2d3a44` wrote did the same, until the reserve had a row of any later change.

**The cause.** A folder with no record counted as the original, since first folders and upgraded ones have none.

## The fix

- Every start leaves a record, and a second register says so. That one is in `ordering-standing/`, without which a folder is a lost disk anyway. With it and no record, the folder is a copy.
- An upgraded folder's first row covers a block that was made after its start. No backup of the earlier release has that block.
- Such a backup could fetch the block from a peer. So the first record has the height that the folder came with, and the rows open it only if that reaches its guardian's own row. That also holds back first and emptied folders of a guardian that has answered.
- The first anchor now comes before the first row. Otherwise a crash between them would make the true folder a copy.

| option | why not |
|---|---|
| Keep the record in `anchor/` too | A backup may lack both. |
| Any folder without an anchor is a copy | Every upgrade of all at once, after a reboot, would need `--confirm-copy`. |
| The reserve notes who has had an anchor | It takes a table, a signature and a field in the rows that `c2d3a44` cannot read. A row's height says the same. |

**What it costs.** Two small files. A folder that loses `state/` waits for a fresh block. A true folder of `c2d3a44` counts as a copy if a power cut left its row ahead of its log, and it is upgraded before its next start.
Backups of `c2d3a44` that open by mistake now leave a row, which the true folders conflict with.

**What remains.** If the reserve has stored no row since the upgrade, or has lost them all unnoticed, a backup of `c2d3a44` still passes.
The disks and the reserve are then bit for bit those of a mint that is upgraded for the first time, as in [bug 203](bug-203-images-without-rows.md).
It also passes on a run file that is left over from its own time, while the reserve is down or a peer sends it the row's block.

**The tests.** federation: `backups_without_the_record_of_their_anchor_stay_closed`, `backups_of_a_release_without_anchors_stay_closed_once_their_originals_have_been_upgraded`.
guardian: `the_rows_open_a_folder_without_an_anchor_only_if_it_came_with_its_guardians_row`.
