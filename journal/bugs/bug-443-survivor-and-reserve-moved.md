# Bug 443: a signed restart found nothing once the survivor and the reserve had both moved

**Mended.** Found by a separate test of the operator's tools. It was the rest of [bug 225](bug-225-who-follows-amendments.md).

**How it showed.** Amendments moved one guardian and the reserve. All other guardians lost their folders. `recover` said "nothing can be recovered without the reserve", unless it and the empty guardians were given `--reserve-url`.

**The cause.** Only the two servers that had moved held the amendments. `/federation` carries none, and nobody pushed a link to a guardian.

**The fix.** While the mint is closed, a guardian posts the link that gave it its address to the others. One that has not caught up checks the endorsements, and asks for amendments at that address. While it has no ledger, it shows what it has heard.
The posted link is never followed. So a stranger who replays a lost one can only make a guardian ask at an address that t operators once approved.

**What lost.** [Posting the links themselves](../patches/bug-443-posted-links.patch) passed the test, but a separate review found that any stranger could then post [a lost amendment](bug-226-lost-amendment-lingers.md) to an empty guardian.
A guardian's signature on them would not cover a survivor that joined later, whom empty founders do not know.

**The cost.** A new page, `/signpost`, and one call to each guardian every 2 s during an outage. It uses the timer with which guardians ask for amendments.

**The test.** federation: `a_restart_finds_a_reserve_that_has_moved_as_the_survivor_has`.
