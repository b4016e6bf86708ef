# Bug 1133: the history missed notes that an overdrawn mint could not reissue

**Mended.** The wallet's random days found it, once they asserted that a history adds up: in 5 of 24 seeds at a mint that has too little left.

**The cause.** If the mint can neither reissue nor pay out a token's notes, they join the balance as they are. The receive counts as failed, so its row had nothing under `in`.

**The fix.** That row counts what it has not lost. The web wallet was not checked for this.

**The test.** `also_at_a_mint_that_has_too_little_left`, on its seed 9. Its seed 2 showed the bug only in some runs, so these days are not wholly fixed by their seeds.
