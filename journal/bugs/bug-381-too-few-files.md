# Bug 381: too few open files are blamed on the disk

**Found by.** A separate test of the operators' tools.

**How it showed.** Under a low `ulimit -n` a guardian stopped with "is the disk failing, or full?".

**Cause.** It started whatever the limit was.

**Fix.** Under 512 it does not start, and names the limit. From there up, clients never get the 384 that it keeps for itself.

**Test.** `servers::a_guardian_that_may_open_too_few_files_says_so`.
