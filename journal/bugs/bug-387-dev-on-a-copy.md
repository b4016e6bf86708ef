# Bug 387: `dev` never opens a copy of its folder

**Found by.** A separate test of the core.

**How it showed.** It waited with "its data folder is a copy".

**Cause.** Guardians and the reserve had just learnt to notice copies, and `dev` could not confirm one.

**Fix.** `dev` confirms them at each start. Its folder is the whole mint, and its money is a faucet's.

**Test.** `operators::dev_carries_on_from_a_copy_of_its_folder`.
