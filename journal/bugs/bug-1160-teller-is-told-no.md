# Bug 1160: after a restore, a teller is refused an entry that was made

A separate test of the reserve found it on `8c260d9b`. A debit of 40.00 lost its answer with the reserve's disk. The restored reserve answered the repeat with an objection, so the page dropped the entry, and the member got no cash.

**Cause.** The reserve objected that it was a copy, or later that the key was void, before it looked for the entry.

**Fix.** A copy gives an entry an error, which the page repeats, and no objection. Once the folder is confirmed, a void key still learns that its entry was made, though it can make no new one.

**Test.** `test_a_restored_reserve_never_denies_an_entry_that_it_has` in `lab/blackbox/test_tellers.py`.
