# Bug 1162: a drawer's sum counts cash that the keeper has undone

A separate test of the reserve found it on `8c260d9b`. A teller typed 400.00 for 50.00, the keeper undid that, and the teller entered 50.00. The drawer was said to hold 450.00.

**Cause.** Only the teller's own calls changed the drawer's counters.

**Fix.** They change in the one place where an adjustment is made, whenever its reference is a teller's. An undo counts only if its entry was made since the drawer began. Summing the journal for each call would have needed no counter, but grows with the teller's entries.

**Test.** `test_the_drawer_follows_what_the_keeper_undoes` in `lab/blackbox/test_tellers.py`.
