# Bug 1561: simulated operators waited for ever for a cheat's pledge

**Mended.** A sweep of the simulator's `replacements` found it, at seed 8. It is no fault of the product.

**How it showed.** An honest guardian of four was to be replaced. The cheat had lost its disk and was muted, so it never caught up. The mint served, and the run "waited in vain for the keys to be rotated".

**Cause.** The seating needs [pledges](../pledges.md#what-it-costs) from all three that stay. The guide has operators replace first a guardian that holds it up. The simulated ones did that only for a missing vote in a resharing.

**Fix.** After the same 40 s they also replace a cheat whose pledge is missing, but only once every honest guardian has pledged.

**Test.** `cargo xtask simulate --ordeal replacements --replay 8`. `nobody_is_seated_while_an_absent_guardian_would_complete_the_old_quorum` asserts that the seating must wait.
