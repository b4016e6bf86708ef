# Bug 762: a killed founder left a hidden copy of its keys

**Found by** a separate test of the operators' tools.

**How it showed.** After a kill in a write and a finished ceremony, the folder held a `.tmp*` file. A key file's draft has the key that votes, and stayed behind when the guide moved `guardian.keys` away.

**The cause.** Only the process that made a draft deleted it.

**The fix.** Drafts are named `.harbormint-draft-*`, and their writer locks them. Each write first deletes those in its folder that have contents and no lock. One fixed name would be simpler, but two writers could then publish each other's half-written file.

**Elsewhere.** The gateway and the reserve can leave a draft too, but of a key that is never used. Only the reserve's migration from version 0 drafts a true key, beside the key file itself. A `.tmp*` of an earlier release is not deleted, since other programs use such names.

**The test.** `setup::a_founder_that_was_killed_while_saving_leaves_no_second_copy_of_its_keys`.
