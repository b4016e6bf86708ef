# Bug 582: the cheats' simulation did not repeat from its seed

**Found by** a separate review. A seeded test could so fail by chance.

**The causes.** When a flood pushes watches out, their sessions are told in the order of a `HashMap`, which differs in every process. And `strangers.rs` drew its keys and outputs from the system.

**The fix.** Expired watches are sorted first. That is outside the lock, and few expire unless there is a flood. The strangers draw from the seed.

**The test.** guardian: `a_flood_pushes_watches_out_in_the_same_order_in_every_run`.

**How far it repeats.** In two runs of the whole suite, 111 of 114 simulations sent the same packets at the same times. Three in `work.rs` differ in some bytes, for a reason that we did not find.
Every packet's time and length was the same in five runs of those. The runtime's own digest differs in all 114, and misled us at first.
