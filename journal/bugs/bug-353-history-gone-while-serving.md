# Bug 353: `recover` called the history of a sound mint gone

**Found by** a separate review, in a rolling upgrade.

**How it showed.** At a mint that served, `recover` failed with "block 43 is final, and the longest ledger ends at block 42".

**The cause.** A row is stored before its block is applied, and a guardian takes its inventory only now and then. The command compared the two at once.

**The fix.** It asks the guardians again, for up to 2 s, while all trail the rows that it has read. A call's timeout could not do that, since each answers at once.

**The cost.** A true refusal takes 2 s longer.

**The test.** federation: `a_mint_that_serves_is_not_said_to_have_lost_its_history`.
