# Bug 1048: an undo from an earlier drawer lowers the drawer of a teller of 0.5

**Open.** A separate test of the fix for bug 1162 found it. The drawer showed 10.00 for 50.00.

Release 0.5 did not record when a drawer began, so every undo under that teller's name counts against it. Dating the drawer at the upgrade would miss the undos that belong to it. It ends when the teller is removed and added again, which the upgrade's steps ask for. It has no test that is expected to fail.
