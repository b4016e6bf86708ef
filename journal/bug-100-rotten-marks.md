# Bug 100: rot in the marks of three guardians closes the mint for good

**Open.** It is beyond f, where P33 allows a halt. No answer was wrong.

**Who found it.** A tester, in a separate review of the fix for [bug 99](bug-99-old-folder-with-a-rotten-log.md). It is older than that fix.

**How it showed.** One bit was flipped in `ordering-standing/` at three of seven. All three took their folders for lost, and waited for a quorum that needed them: 4 times of 4 with the newer file's body, and 3 of 3 with a header's padding.
With two guardians, or the older file's body, the mint served. It is [bug 43](bug-43-three-flipped-bits.md) by another file.

**The cause.** The mark that a folder is whole is in only one of the two files. And a bad header sends both to the quarantine.

**The test.** ordering: `rot_in_one_mark_costs_no_vote` is expected to fail.

**What is left to try.** Write that mark to both files, and set aside only the bad one. Neither has been tried. An old mark that stands in for a newer one must not undo [bug 73](bug-73-two-marks.md), or bug 99's floor.
