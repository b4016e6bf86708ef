# Bug 1244: a second replacement waits for a guardian that was off during the first

**Open.** A separate test of the roster found it. The mint serves meanwhile, and `setup join` names the guardian to start or to replace first.

**How it shows.** One of seven has been off since before a replacement. A second replacement, of another guardian, waits for it although six are up.

**The cause.** The seating wants [pledges](../pledges.md) from 2f+1 who stay of every earlier roster, and only five founders stay. Without that, two leavers, two cheats and the guardian that has missed both handovers would be a quorum of the founders.

**What to try.** The wait is needed while leavers are taken for cheats, so this may be a limit of the design. No separate review has checked that argument.

**The test.** guardian: `a_second_replacement_needs_only_five_guardians_besides_the_leaver` is expected to fail.
