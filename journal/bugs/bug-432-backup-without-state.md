# Bug 432: a backup without the record of its anchor passed for the original

**Mended:** see [no folder vouches for itself](../no-folder-vouches-for-itself.md). What follows is from before that.

**Open for backups of `c2d3a44` whose upgrade the reserve has not heard of. Found by** a separate review, by reading. A test showed it on real processes.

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

**What it costs.** Two small files. A folder that loses `state/` waits for a fresh block. A true folder of `c2d3a44` counts as a copy if a power cut left its row ahead of its log, and it is upgraded before its next start.

## Backups of `c2d3a44`

Those still passed until the reserve had a row beyond them. A guardian now signs with each row that its folder has an anchor. A folder without one is a copy if its guardian's row says so.

- The word belongs to the row, so a higher row of `c2d3a44` takes it back. An upgrade that is backed out then [shuts nobody out](bug-621-upgrade-tried-twice.md).
- It takes a signature, since anybody can post an old row again. A stranger could otherwise close the mint at its upgrade.
- It travels in the query, and comes back only for a nonce that asks. So `c2d3a44` works with it in either role, and nobody on the way can drop the question.

| option | why not |
|---|---|
| [An upgraded folder's first row covers a new block](../patches/bug-432-first-row.patch) | Built. Backups that are upgraded by mistake leave a row that shuts the true folders out for good. |
| [Keep the height of the first start](../patches/bug-432-first-height.patch) | Built. It was bug 621. |
| Sign such rows under another name | A reserve of `c2d3a44` rejects them, and its `recover` overlooks them. |

**What it costs.** A signature, its check and 64 bytes for each row, which we did not time. If backups are upgraded by mistake and open, the true folders of `c2d3a44` need `--confirm-copy`.

## What remains

A backup of `c2d3a44` passes if the reserve has no row from an upgraded folder of its guardian. Nobody can tell these histories apart. In both, the mint runs `c2d3a44`, the reserve goes down, and all guardians stop.

| | A | B |
|---|---|---|
| then | Nothing happens. | The folders are backed up. The guardians run, with either release, and give a receipt. The backups are put back. |
| an hour later | All reboot and start this release, and the reserve is back. | The same. |

The files and the reserve are the same, bit for bit. Inodes and times of birth differ, but `c2d3a44` recorded none to compare them with. A is a plain upgrade and must open, so B opens.
By the code, such a backup also passes once it has fetched its row's block and is restarted.

**The tests.** federation: `backups_without_the_record_of_their_anchor_stay_closed`, `backups_of_a_release_without_anchors_stay_closed_once_their_originals_have_been_upgraded`.
guardian: `the_rows_open_a_folder_without_an_anchor_only_if_it_came_with_its_guardians_row`, `a_folder_without_an_anchor_is_a_copy_if_its_guardians_row_came_from_one_with`.
reserve-server: `only_its_guardian_says_that_a_row_is_anchored_and_only_a_higher_row_takes_that_back`. Tests in which this release plays `c2d3a44` now strip its rows too.

**Expected to fail.** federation: `backups_of_a_release_without_anchors_stay_closed_though_the_reserve_has_missed_the_upgrade`.
