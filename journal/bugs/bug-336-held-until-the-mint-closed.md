# Bug 336: one hung disk closed the mint for good

**Found by** a separate test of storage.

**How it showed.** One guardian's syncs hung, so it went on reporting an old height. The six others, on disks of 63 MB, kept every tail and block for it until they turned all requests away. Switching it off did not help, nor did a restart.

**Cause.** What is held for a peer was bounded by 2 GiB, and not by the disk. It was let go only at a new checkpoint, and guardians that admit nothing make none.

**Fix.** Under twice the margin a guardian holds nothing for peers, and lets go of what it holds without waiting for a checkpoint.
The existing flag, `is_short_of_disk`, could not do it: by then requests are turned away. The new one is a channel, so that a guardian with room wakes for nothing. While the disk is tight it prunes once a second, since after a start it may do so only once it is live.

**Cost.** A guardian that catches up from tight donors has only their last two checkpoints to fetch, and may have to begin again. Nothing on the path of a reissue changed.

**Tests.** `nothing_is_held_for_a_peer_that_is_behind_once_the_disk_nears_its_margin` on real processes, and `a_tight_disk_gives_back_what_was_held_for_a_peer_though_no_epoch_ends` in the simulator.
