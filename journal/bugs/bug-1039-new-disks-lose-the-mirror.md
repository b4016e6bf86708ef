# Bug 1039: replacing guardians' disks one at a time destroyed the only mirror

**Mended.** Found by a separate review, and shown on real programs by a separate test.

**How it showed.** The reserve's disk was lost, and then each guardian got a new disk, once the last had caught up. No restore was possible.

**The cause.** Only the reserve filled a guardian's copy.

**The fix.** While the reserve does not answer, a guardian asks all peers for their next page, and adds the records that f+1 of them show. It cannot open a record, so it needs that many. It never replaces one. The timer `MIRROR_REFILL_GAP` spaces these questions, since the reserve's retry of 0.5 s would have all guardians call each other twice a second for as long as one is off.

**What it costs.** `POST /mirror` also takes a guardian's signature. A refill downloads each page from every peer.

**The tests.** harbormint: `reserve_confirmed::the_mirror_outlasts_every_guardians_disk_while_the_reserve_is_away`. guardian-server: `mirror::refill::tests`.
