# Bug 432: a backup without the record of its anchor passed for the original

**Open for backups of `c2d3a44`. Found by** a separate review, by reading. A test showed it on real processes.

**How it showed.** A receipt was given while the reserve was down. More than f guardians went back to backups that lacked `state/`. They opened on the rows, and called the note unspent.
A backup that `c2d3a44` wrote did the same, until the reserve had a row of any later change.

**The cause.** A folder with no record counted as the original, since first folders and upgraded ones have none.

## The fix

- Every start leaves a record, and a second register says so. That one is in `ordering-standing/`, without which a folder is a lost disk anyway. With it and no record, the folder is a copy.
- A backup of the earlier release could fetch blocks from a peer. So the rows open it only if the height that it was started with reaches its guardian's own row. The first record says whether the folder came empty, which holds back first and emptied folders of a guardian that has answered.
- The first anchor now comes before the first row. Otherwise a crash between them would make the true folder a copy.

| option | why not |
|---|---|
| Keep the record in `anchor/` too | A backup may lack both. |
| Any folder without an anchor is a copy | Every upgrade of all at once, after a reboot, would need `--confirm-copy`. |
| The reserve notes who has had an anchor | It takes a table, a signature and a field in the rows that `c2d3a44` cannot read. |

**What it costs.** Two small files. A folder that loses `state/` waits for a fresh block. A true folder of `c2d3a44` counts as a copy if a power cut left its row ahead of its log, and it is upgraded before its next start.

**What remains.** A backup of `c2d3a44` still passes until the reserve has a row beyond it. The second test below is expected to fail.
By the code, one that has fetched its row's block passes at its next start. No test shows that: in the one tried, the guardian found its disk old and stayed closed. Keeping the height of the first start stopped that, but [shut true folders out](bug-621-upgrade-tried-twice.md).
[An attempt](bug-432-first-row.patch) made an upgraded folder's first row cover a new block, and passed that test. A separate review found that it only moved the loss:
backups that are upgraded by mistake then leave a row that shuts the true folders out. It was undone. The reserve's note of who has had an anchor is left to try.

**The tests.** federation: `backups_without_the_record_of_their_anchor_stay_closed`, `backups_of_a_release_without_anchors_stay_closed_once_their_originals_have_been_upgraded`.
guardian: `the_rows_open_a_folder_without_an_anchor_only_if_it_came_with_its_guardians_row`.
