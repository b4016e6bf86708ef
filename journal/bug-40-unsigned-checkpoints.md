# Bug 40: a cheat that signs no checkpoint stops issuing, or fills the disks

**Mended,** by [the checkpoint window](checkpoint-window.md), which has the cause, the fix, its tests and its cost.

The window also bounds how far a slow guardian that cannot jump falls behind: three epochs, or 256 blocks. It used to be as far as the cheat liked.

## The test

simulator: `members_are_served_though_the_guardian_that_they_need_cannot_jump`, a storm of a minute, from a separate review that saw it fail before the window.
One seed proves little. Seeds 0 to 17 of `--ordeal long-unsigned` pass.

A second review took the window out, and that test still passed. Both older tests in `cheats/window.rs` failed. So does the one that it added for the slow guardian,
`a_slow_guardian_is_left_no_further_behind_than_the_window`: without the window, the guardian was 295 blocks behind after a minute, where 272 are allowed.
By reading, it found no way for endorsements shown late or to a few, or for restarts, to keep the window shut while t honest guardians run.

## What is left

While cheats withhold their shares and signatures, the mint goes at the pace of the slowest honest guardian, whose shares every note then needs.
