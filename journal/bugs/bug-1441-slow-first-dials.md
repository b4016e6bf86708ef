# Bug 1441: guardians that start together are slow to find each other

**Mended. Found by** timing the steps of a handover. No answer was wrong.

**How it showed.** Guardians started again within 80 ms of each other, and their last connections came 0.5 s later.

**The cause.** A guardian that is early finds a peer's port still closed, and dialled again only after 0.2 to 0.4 s.

**The fix.** A start's first eight dials to each peer are 40 to 80 ms apart, and later ones 0.3 s. The one interval could not do both: at 40 ms a dead peer would be dialled, and its name looked up, 30 times a second for good.
The limits on handshakes at the other end are as they were.

**The test.** transport: `a_guardian_that_starts_a_moment_after_its_caller_is_reached_at_once`.
