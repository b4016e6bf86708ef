# Bug 840: a reserve that has a lost amendment misses a later wind-down (open)

**Found by** a separate review of the fix of [780](bug-780-rows-vouch-for-a-lost-link.md), as a lead. A test has since shown it on real processes.

**How it shows.** A restart with `--accept-loss` lost an amendment that the reserve has. The operators did not propose it again, but wound the mint down. `amend` called that in force, and the reserve took a deposit.

**The cause.** A link names no era, so the reserve keeps the lost one, and no other fits its chain. Guardians, `amend` and the reserve compare only the numbers of their links.

**What is left to try.** Neither has been built.

- Compare the chains' heads. That alone would end all deposits for good, whatever the lost amendment was.
- Let t guardians of a later era replace the reserve's chain. That takes a new signed statement.

**The way round.** Propose the lost amendment again before any other, as [the guide](../docs/amendments.md#how-one-is-made) says.

**The test** is expected to fail. federation: `a_reserve_that_has_a_lost_amendment_takes_no_deposit_after_a_wind_down`. It hands the lost link to the reserve itself.
