# Bug 621: an upgrade that was backed out made true folders count as copies

**Found by** a separate test of the servers. It was never released.

**How it showed.** The new program was started once, and waited for the reserve. Operators went back to `c2d3a44`, and served. At the next upgrade, with a reboot of all, every guardian called its folder a copy.

**The cause.** The fix of [bug 432](bug-432-backup-without-state.md) held the height of the folder's first start against its row. `c2d3a44` moves the row on, and leaves that record alone.

**The fix.** That part is undone, and kept as [a patch](../patches/bug-432-first-height.patch). A folder without an anchor is judged by the height of this start, unless it first came empty.
The folder does not say which program added its blocks. A record of each block that this one fetches might, and has not been built.

**What it costs.** A backup of `c2d3a44` that fetches the block of its row passes at its next start, unless that row came from an upgraded folder. It takes more than f of them to lose a receipt.

**A folder that was empty at the first try,** and that `c2d3a44` then filled, still counted as a copy. It is now judged like any other once it has votes: a guardian fetches blocks at the gate, but votes only behind it.
If its row does not vouch for it, it stays blank, as before.

**The tests.** federation: `true_folders_open_at_an_upgrade_that_was_tried_once_and_backed_out`, `true_folders_open_at_an_upgrade_that_was_first_tried_while_they_were_empty`.
