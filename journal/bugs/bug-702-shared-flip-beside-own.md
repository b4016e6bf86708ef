# Bug 702: a shared flipped bit stayed if each copy had damage of its own too

**Found by** a separate test of the operator's tools.

**How it showed.** All copies of a chunk shared one flipped bit, and each had another. The mint stayed closed, though either damage alone was repaired.

**The cause.** The search for one bit ran only on the guardian's own copy.

**The fix.** It also runs on what most copies say of each byte, and again if a further donor changes that. A cheat's copy can cause one more search, and is outvoted once the honest ones have come.

**The cost.** Seconds of one core for each further search. There is at most one for each donor beyond half of them.

**The test.** recovery: `a_flip_that_all_copies_share_is_undone_although_each_has_its_own_too`.
