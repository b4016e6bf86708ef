# Bug 1048: an undo from an earlier drawer lowers the drawer of a teller of 0.5

**Mended.** A separate test of the fix for bug 1162 found it. The drawer showed 10.00 for 50.00.

Release 0.5 did not record when a drawer began, so every undo under that teller's name counts against it. Dating the drawer at the upgrade would miss the undos that belong to it.

The first undo now finds the drawer's start: it goes back through the teller's entries for as long as they fit its sums. That reads all of the journal's causes, once for each teller of 0.5.

The test is `test_a_drawer_of_8c260d9b_follows_only_the_undos_of_its_own_entries` in `lab/blackbox/test_tellers.py`.
