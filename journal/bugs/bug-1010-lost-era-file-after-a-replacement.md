# Bug 1010: after a replacement, a guardian that had lost `state/` could not start

**Mended.** A separate test of the core found it on `8c260d9b`. The guardian ended at each start, and said that its checkpoint was written for another federation.

Without its era's file the guardian knows only the founders. It met a checkpoint that a newcomer had signed before it had asked anybody for the eras.

It now asks the reserve before it gives up on such a checkpoint. If the reserve shows a later era, the guardian saves that and starts again, as one that may have voted in it.
While the reserve is down it waits, and takes the eras from the guardians that the amendments name. So a folder of another mint is refused only once the reserve answers.

`a_guardian_that_has_lost_its_era_file_starts_after_a_replacement` and `a_guardian_that_has_lost_its_era_file_starts_while_the_reserve_is_down` show it.
