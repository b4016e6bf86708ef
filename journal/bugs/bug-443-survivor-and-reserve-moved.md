# Bug 443: a signed restart finds nothing once the survivor and the reserve have both moved

**Open.** Found by a separate test of the operator's tools. It is what remains of [bug 225](bug-225-who-follows-amendments.md).

**How it shows.** Amendments move one guardian and the reserve. All other guardians lose their folders. `recover` says "nothing can be recovered without the reserve".
Nothing is lost: with `--reserve-url` at `recover` and at the empty guardians, as the guide says, the restart works.

**The cause.** Only the two servers that have moved hold the amendments. `/federation` carries none, and nobody pushes a link to a guardian.

**What could mend it.** The survivor could post its links to the other guardians, as it does to the reserve. They would serve those before they have caught up. [That was built](../patches/bug-443-posted-links.patch), and passed the test once it waited for the links.
A separate review found that any stranger could then post [a lost amendment](bug-226-lost-amendment-lingers.md) to an empty guardian, so it was undone. A posted link needs a guardian's signature.

**The test.** federation: `a_restart_finds_a_reserve_that_has_moved_as_the_survivor_has`, which is expected to fail.
