# Bug 1764: the lab's cheats could not read the votes of a later era

**Mended.** The probe found it on an old mint. It is a fault of the tests, which [bug 1601](bug-1601-cheats-stay-in-the-first-era.md) had left.

**How it showed.** In `juggling_leader`, `censoring_leader` and `stuffing_leader` the cheat lured nobody, and in `false_certificates` nobody had to mute it.

**The cause.** After the first era, each vote and certificate begins with its era's tag. The cheat could decode none, and what it sent itself was dropped for lack of the tag.

**The fix.** The wiretap takes the tag off for the attackers, and puts it on what they send. In the first era it is empty, so nothing changes there. The product is unchanged.

**The tests.** Those scenes, with `OLD_MINT=1`.
