# Bug 1562: a young mint stays closed, for a row "from before the upgrade"

**Mended.** A sweep of the simulator's mixed seeds found it, at seed 237. It has not been tried on real processes.

**How it showed.** A mint of four, with epochs of two blocks and no cheat, has accepted no request yet. All restart together twice in its first two seconds, and one guardian's disk is rolled back each time.
Two sound guardians then wait for ever: "the reserve knows of a block 1 from before the upgrade, which is too old to compare with its ledger". There was no upgrade. All four are at height 4 and position 0.

**The cause.** A ledger files a key for each block only from an ordered entry on, so that blocks of earlier releases replay as they were signed. A guardian sent that entry once it answered clients, and by then it had sent its first row to the reserve.
So the first rows of every new mint named a block without a key. Later rows usually replaced them within a second. If the power failed first, and the guardians started from a checkpoint above that block, they could not tell it from a block of another history. Such rows hold up a roll call until t guardians have sent newer ones, which takes an open mint. No disk need be rolled back.

**The fix.** No row names a block without a key any more. A guardian sends the entry as soon as it may vote, and answers, and so sends rows, only once its ledger has the first key. If it has jumped there by a checkpoint, its first row also waits for a certificate of a block with a key. The rules by which rows are judged are unchanged.

**What we rejected.** Letting such a row pass, even at position 0, would open the wrong branch of a mint that [forked before its keys](bug-1309-fork-from-before-the-keys.md): the row's block may have a receipt. Filing keys from the first block on would change the checkpoints that earlier releases have signed.

**The cost.** The first start of a mint may take one more block. For that long the reserve has no row, and takes the mint for one that has never been open. Nobody has had an answer by then. No format or message changes. Rows that an earlier release has left at the reserve are judged as before.

**The test.** cheats: `a_mint_opens_after_a_power_cut_though_the_reserve_has_only_its_very_first_rows`. The reserve stops storing rows after the first, members deposit, and all four lose power. No test shows the wait after a jump.

**A separate test of the fix** rebooted 11 new mints in their first seconds, some beside guardians of 0.5, and all opened. Two reboots within 2 s of an upgrade from 0.4 left the mint waiting for its operators' word in 4 of 13 runs, as the manual describes. That was not compared with 0.5.
