# Bug 1040: a restore missed guardians that had moved, and advised `--accept-loss`

**Mended.** Found by three separate tests.

**How it showed.** It failed with all guardians up: if all had moved since the backup, if `--witness` named the founders' file, or if one was at the file's address and an amendment gave another.

**The cause.** It had no way to be told an address. A named file did not get the backup's amendments. It called only each guardian's first site.

**The fix.** A named witness follows the backup's amendments, and both sites of a guardian are tried. `--via` takes an invite or any URL of the mint: nothing in an old backup can lead to guardians that have all moved. The refusal names every other remedy before `--accept-loss`.

**The tests.** harbormint: `reserve_confirmed::a_restore_finds_guardians_that_have_all_moved` and `a_restore_tries_both_addresses_of_a_guardian`.
