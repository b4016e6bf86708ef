# Bug 1166: one start without a free inode makes the reserve take its own folder for a copy

A separate test of the operator's tools found it on `8c260d9b`. After the disk had room again, transfers stayed stopped until the keeper ran `reserve confirm`, and members were told that the reserve had lost records.

**Cause.** A start strikes out its anchor and makes a new one, in one transaction. That was committed even if the new anchor could not be made.

**Fix.** The transaction fails with its anchor.

**Test.** `a_start_that_cannot_make_its_anchor_leaves_the_folder_an_original`.
