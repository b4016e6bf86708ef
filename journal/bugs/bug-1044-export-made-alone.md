# Bug 1044: an image exported again what the reserve had exported alone

**Mended.** A separate test of the fix for bug 1033 found it, and that fix had caused it.

**How it showed.** With two of four guardians down, the keeper went alone and exported 30.00. The reserve went back to an image, the guardians confirmed that, and it exported the same cash-out under a new id.

**The cause.** No pin covers what is entered alone. Before that fix, guardians that were up held a move of the pin, which showed the image to be outdated once it was ordered.

**The fix.** A guardian's copy that has a record which the folder lacks makes exports wait for `resume-exports`. The flag that a restore sets does that job. Each guardian counts once in a run, so a cheat costs the keeper one command.
We did not forbid exports while alone, since members of a mint that has closed for good must still cash out.

**The test.** `test_an_image_does_not_export_again_what_was_exported_alone` in `lab/blackbox/test_alone.py`. [Bug 1041](bug-1041-entries-made-alone.md) has since made such an image outdated.
