# Bug 582: the cheats' simulation did not repeat from its seed

**Found by** a separate review. A seeded test could so fail by chance.

**The cause.** When a flood pushes watches out, their sessions are told in the order of a `HashMap`, which differs in every process.

**The fix.** Expired watches are sorted first. That is outside the lock, and few expire unless there is a flood.

**The test.** guardian: `a_flood_pushes_watches_out_in_the_same_order_in_every_run`.
