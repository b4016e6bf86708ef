# Bug 1032: a restore took an abandoned branch, and called itself whole

**Mended.** Found by a separate test of the reserve.

**How it showed.** A guardian that was off during one restore kept the old machine's last record. A second restore took its branch. It gave 100.01 where its own backup had 175.00. With a clock that was ten minutes behind, it advised `--accept-loss`, which lost a confirmed credit.

**The cause.** The branch with the latest wall clock won. The pins were looked at only afterwards, and no other branch was then tried.

**The fix.** The restore tries the backup and each distinct branch in a transaction of its own. A branch is whole if it passes the pins of t guardians, or has the whole copies of t. Of those it prefers one that keeps the backup's lines, and says how many it leaves out if there is none.

**What it costs.** With one branch, nothing. With several, each is replayed, and the best may be replayed twice. If no guardian is open, one holds an abandoned branch and f more are off, the restore now waits for one of those.

**The tests.** harbormint: in `reserve_confirmed`, `a_restore_takes_the_pinned_branch_whatever_the_clocks_have_said`, `a_restore_keeps_what_was_entered_alone_…` and `a_restore_says_so_if_guardians_have_confirmed_other_lines_…`. The model `mirror`, variant `ClockChooses`.
