# Bug 501: `setup move` could not ask a reserve that had moved

**Found by** a separate test of the operator's tools. It is what [bug 224](bug-224-move-in-the-file.md) left.

**How it showed.** Amendments had moved a guardian and the reserve, and the guardians were stopped. `setup move` said to start the reserve, which was running. The older amendment still counted, and the mint stayed closed.

**The cause.** It asked the reserve only at the file's URL.

**The fix.** It takes `--reserve-url`, as guardians and `recover` do, and its message says so. So does `setup invite`. Nobody else is left who could tell them. It costs nothing.

**The test.** federation: `a_move_in_the_file_learns_of_older_amendments_from_a_reserve_that_has_moved`.
