# Bug 1651: after a reversion, a guardian on its true folder ended at every start

**Mended.** A separate test of recovery found it.

**How it showed.** The guardian said that a checkpoint was "written by another program, or for another federation".

**The cause.** A checkpoint was verified before it was set aside as void, and no standing roster had signed it.

**The fix.** The rosters that were given up count for that step. It costs nothing.

**The test.** wallet: `backups_from_before_an_addition_and_a_replacement_reopen_the_mint`.
