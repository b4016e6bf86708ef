# Bug 1601: the lab's cheats could not attack the ordering of a later era

**Found by** the probe, on an old mint. It is a fault of the tests, and not of the product.

**How it showed.** In `juggling_leader` and `censoring_leader` the cheat lured nobody, and in `false_certificates` nobody had to mute it.

**The cause.** Votes are signed under their era. The cheat signed and checked them under the first era's name for ever. So after any signed restart or change of guardians, no test had a cheat whose votes counted.

**The fix.** The cheat follows the eras of the guardian inside it. That costs the product nothing.

**The test.** Those three scenes, with `OLD_MINT=1`. Each fails if its cheat has no effect.
