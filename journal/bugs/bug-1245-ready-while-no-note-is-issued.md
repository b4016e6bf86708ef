# Bug 1245: guardians say that they are ready while no note is issued

**Open.** A separate review found it.

**How it shows.** f cheats withhold their shares while one more guardian is down. Requests are ordered, no note is issued, and each guardian's `/ready` passes. A gateway's fails after 3 s, unless the cheats serve a few requests.

**The cause.** Shares go to clients, so no guardian sees another's. A client that complained could be lying. That takes more than f faults, and may be a limit of the design.

**What to try.** Guardians could ask each other for shares as a client does, but a cheat could serve just those. It has not been tried.

**The test.** cheats: `no_honest_guardian_is_ready_while_withheld_shares_halt_the_mint` is expected to fail. A guardian that thaws far behind can also say that it is ready, which has no test.
