# Bug 1602: a guardian whose era file was damaged in both copies never started again

**Found by** the probe's group `damage`, on an old mint.

**How it showed.** Both copies of `era` in one guardian's `state/` were damaged. It exited at every start, and told its operator to use an empty folder. Damaged files are promised to be set aside and repaired unaided.
A mint gets that file with its first seal or change of guardians, so tests on new mints never met this.

**The cause.** The stop was deliberate, and older than the fix of [bug 1010](bug-1010-lost-era-file-after-a-replacement.md), since which a guardian that has lost the file learns the eras again.

**The fix.** A file with no sound copy counts as missing. The guardian reaches no state that deleting or emptying both copies did not lead to before. The copies are set aside when it saves the eras.

**What it costs.** Nothing. One error is gone.

**The test.** wallet: `a_guardian_repairs_an_era_file_of_which_both_copies_are_damaged`.
