# Bug 40: a cheat that signs no checkpoint stops issuing, or fills the disks

**Mended,** by [the checkpoint window](../checkpoint-window.md), which has the cause, the fix, its tests and its cost.

The window also bounds how far a slow guardian that cannot jump falls behind: three epochs, or 256 blocks. It used to be as far as the cheat liked.

## The test

The three in `cheats/window.rs`: `two_cheats_cannot_fill_the_disks_and_service_returns_with_the_absent_guardian`, `restarts_open_no_new_window_and_an_empty_disk_can_end_the_pause`
and `a_slow_guardian_is_left_no_further_behind_than_the_window`. Two separate reviews each took the window out, and saw all three fail. The slow guardian fell 636 blocks behind, where 272 are allowed.

The simulator's `members_are_served_though_the_guardian_that_they_need_cannot_jump`, a storm of a minute, failed before the window. It now passes without it, so it no longer shows this bug.
Seeds 0 to 17 of `--ordeal long-unsigned` pass.

By reading, the first of those reviews found no way for endorsements shown late or to a few, or for restarts, to keep the window shut while t honest guardians run.

## What is left

While cheats withhold their shares and signatures, the mint goes at the pace of the slowest honest guardian, whose shares every note then needs.
