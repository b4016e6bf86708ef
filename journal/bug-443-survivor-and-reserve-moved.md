# Bug 443: a signed restart found nothing once the survivor and the reserve have both moved

**Found by** a separate test of the operator's tools. It is what remains of [bug 225](bug-225-who-follows-amendments.md).

**How it showed.** Amendments move one guardian and the reserve. All other guardians lose their folders. `recover` says "nothing can be recovered without the reserve".
Nothing is lost: with `--reserve-url` at `recover` and at the empty guardians, the restart works.

**The cause.** Only the two servers that have moved hold the amendments. `/federation` carries none, and nobody pushes a link to a guardian.

**The fix.** While the mint is closed, each guardian posts its ledger's links to the others, in the loop that asks for amendments. One with an empty ledger follows them, and serves them to `recover`.
No other takes any, since a signed restart [may have lost them](bug-226-lost-amendment-lingers.md).

**What it costs.** In an outage of an amended mint, a call to each guardian every 2 s. `recover` can fail in the first seconds after the empty guardians start.

**The test.** federation: `a_restart_finds_a_reserve_that_has_moved_as_the_survivor_has`.
