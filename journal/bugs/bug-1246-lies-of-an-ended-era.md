# Bug 1246: a cheat that stamps an ended era on its lies is not named

**Open.** A separate review found it. Such a statement counts as silence, so no answer is wrong.

**How it shows.** After a signed restart, a cheat dates a false statement in the era before. No proof convicts it.

**The cause.** An honest guardian that was cut off through the restart signs [the same bytes](../eras-in-statements.md).

**What to try.** A proof could add a statement of the same guardian from the new era, if something showed which of the two came first. It has not been tried, and may be a limit of the design.

**The test.** protocol: `a_cheat_that_stamps_an_ended_era_on_its_lies_is_named` is expected to fail. A batch that nobody can judge names no author either, which has no such test.
