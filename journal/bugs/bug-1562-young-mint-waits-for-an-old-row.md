# Bug 1562: a young mint stays closed, for a row "from before the upgrade"

**Open.** A sweep of the simulator's mixed seeds found it, at seed 237. It has not been tried on real processes.

**How it shows.** A mint of four, with epochs of two blocks and no cheat, has accepted no request yet. All restart together twice in its first two seconds, and one guardian's disk is rolled back each time.
Two sound guardians then wait for ever: "the reserve knows of a block 1 from before the upgrade, which is too old to compare with its ledger". There was no upgrade. All four are at height 4 and position 0.

**The cause** has not been traced. They wait with `OldRow { height: 1 }`, so a row names a block for which their ledgers have no key.

**No test** is expected to fail yet. `cargo xtask simulate --replay 237` showed it at `8f46c751`. A change of timing may give that seed another course.
