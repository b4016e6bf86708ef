# Bug 1620: after partitions, ordering can return and then stall for 15 s more

**Open.** A sweep of seeds for [bug 1318](bug-1318-slow-return-after-partitions.md) found it, in simulation, on one seed of 200. It costs time and no data.

**How it shows.** Partitions have driven the timeouts to their longest, and the network heals. Two blocks are ordered within a second, and then none for 15 s. After that five come at once. A check at 15 s finds one guardian without those five, but they are only half a second old.

**The cause.** The next block orders batches that only their author has. The other three had asked it for them before the network healed, and had no answer.
A repeated request goes to the next peer in turn, whatever the reports say, so that no false report keeps a guardian from the one that has the item. A peer is silent about what it lacks, and each try takes the longest timeout for a request, 4 s.
A peer that has only the newest batch sends that, and is then given 8 s for the rest. So the three ask each other, and the first whose turn comes round to the author again is answered 15 s after the healing.

**What could mend it.** A repeated request could also go to a peer whose report shows the item, or a peer could say what it lacks. Neither has been tried. The first costs a second copy on links that may be full.

**The test.** ordering: `ordering_does_not_stall_again_for_a_lane_that_only_its_author_has` is expected to fail. It rests on one seed, so a change of timing may give it another course. The test of bug 1318 allows 60 s for all to be delivered until this is mended.
