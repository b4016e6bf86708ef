# Bug 580: after a signed restart, a lie in the name of the era before makes no proof

**[A limit of the design](../../docs/security.md#what-cannot-be-told): no proof can close it.** Found while mending [bug 239](bug-239-false-era-escapes-proof.md). Such a lie settles nothing, a client bans for a false outcome anyway, and a bad share is proved in any era.

**Two histories.** In both, era 1 begins at position 100, and then accepts the request R. Guardian 6 has signed "R is refused" under an unstamped head at position 101.

1. It is honest. Era 0 had accepted a rival of R at 101. The other disks were lost, and the operators restarted without guardian 6, which was cut off from them and went on answering.
2. It cheats. Era 0 ended at 100.

Every signature that a client or the other guardians hold is the same in both, and so is its time. Only guardian 6 could show block 101, and its silence proves nothing, since it may have lost its disk too.
The same holds for a lie at a position that the restart kept, since era 0 may have forked.

**The safe default** is to count such a statement as silence, as the proofs already did. protocol: `a_statement_that_names_an_era_which_has_ended_counts_as_silence`.
