# Bug 1010: after a replacement, a guardian that has lost `state/` cannot start

**Open.** A separate test of the core found it on `8c260d9b`. The guardian ends at each start, and says that its checkpoint was written for another federation. An empty folder brings it back, and nothing is lost.

Without its era's file the guardian knows only the founders. `checkpoint::store::load` then meets a checkpoint that a newcomer has signed, before the guardian has asked anybody for the eras.
It should take such a checkpoint for unknown, and first get the eras as a newcomer does. That has not been tried.

`a_guardian_that_has_lost_its_era_file_starts_after_a_replacement` is expected to fail.
