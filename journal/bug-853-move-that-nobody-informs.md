# Bug 853: `setup move` loses to an amendment that no running server knows

**Open.** **Found by** a separate test of the operators' tools. It is what [bug 224](bug-224-move-in-the-file.md) left.

**How it shows.** The reserve is down while an amendment moves a guardian, and all guardians stop before it is back. `setup move` succeeds, but all go on dialling the amended address. No money is lost. The same command works once guardians run. It did not say so, and now does.

**The cause.** The file sets aside only amendments that the command was shown. Neither has a date. So "amend, then move unaware" and "move, then amend" leave the same file and chain, and need opposite addresses.

**What could mend it.** Every program could dial both addresses, or the command could read the ledger of a stopped guardian. Neither was built.

**The test.** federation: `a_move_in_the_file_beats_an_amendment_that_the_reserve_has_missed` is expected to fail.
