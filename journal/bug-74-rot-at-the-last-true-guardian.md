# Bug 74: one flipped bit makes the last true guardian delete its history

**Partly mended.** It takes [bug 8](bug-08-all-from-backups.md) first: a quorum has gone back to backups, and has certified another history.

## How it showed

The guardian with the true history returns to them, as in [bug 9](bug-09-false-checkpoint.md). A separate review of the fix for that bug found this one. It also flipped one bit in one of its segments, even in one that all share, or in its tail.
It then took the false checkpoint, and deleted its own checkpoints, its later segments and its blocks.

## The cause

A later checkpoint is compared with the state that the store has loaded. A damaged state is not loaded, and its repair was given up after a second for any later checkpoint.

## The fix

- Sealed segments are repaired first, however long that takes, since every later checkpoint needs them too. If no peer has one, the guardian waits, and deletes nothing.
- If the newest tail is damaged, the guardian starts from the checkpoint before, if its log leads on from there. The replay makes the tail again.
  That also mends a tail with the same rot at every guardian, for which all would have waited.
- A checkpoint that lacks a segment of one on the shelf stops the guardian, whether or not that was loaded.
- If no tail is sound, it replays from the very beginning, if its log still reaches there.
- A guardian that can load neither checkpoint has nothing to compare, but for their sealed segments. To stop there would keep it from coming back unaided in a sound mint.
  So it follows the others, but first keeps what it had in the quarantine: at the start a log that it may be unable to replay, and before the jump its checkpoints and their tails.
  The log is copied only as far as the quarantine stays half empty, newest section first. So that copy never fills it, however often the guardian starts.

## The tests

They are in `cheats/last_copy.rs`. `rot_in_a_segment_that_the_others_have_…` and `rot_in_a_segment_that_no_other_has_…` failed before the fix. `rot_in_the_newest_tail_…` and
`the_same_rot_in_every_newest_tail_…` fail without its second part, and `rot_in_both_tails_does_not_cost_a_segment_of_the_true_history` without its third.
`the_same_rot_in_every_first_tail_…` fails without the fourth. `rot_in_both_tails_does_not_cost_the_true_history`, `rot_in_both_checkpoints_…` and `rot_in_the_newest_tail_and_the_log_…` fail without the fifth.
`a_guardian_that_can_load_no_checkpoint_comes_back_to_a_sound_mint` and the disk crate's `copies_of_sound_files_leave_half_…` guard against the fix doing harm.
With seed 27001 on a debug build, the probe's `damage`, `state_lost_everywhere`, `passing_read_error`, `bad_sector`, `three_flipped_bits` and `power_cut_catching_up` pass.

A separate review of the first three parts, and of the fixes for bugs [73](bug-73-two-marks.md) and [79](bug-79-hashes-in-the-quarantine.md), broke none of them. With all five parts, the simulator's seeds 9600000 to 9600299 pass.
So do the probe's power cuts, halts, `damage`, `state_lost_everywhere`, `bad_sector` and `three_flipped_bits`, with seed 9600002 on a debug build.

## What it cost

Every start reads the newest tail once more. With a damaged one, it replays from one checkpoint earlier. One that can load no checkpoint copies up to 2 GiB of its log at each start, until it has caught up,
and its old tails stay in the quarantine until the operator deletes them. None of this was measured, and no format changed.

## What is left

If the quarantine is half full (2 GiB), or the log would make it so, not all of the log is copied. A copy is also deleted when the quarantine later makes room.
The checkpoints and their tails stay, but the blocks are lost. `rot_in_both_tails_and_a_half_full_quarantine_…` shows that, and is expected to fail.

A first version copied the whole log, whatever its size. A cheat can make a log 2 GiB long, so that could fill the quarantine, and stop a guardian of a sound mint at its next step.
To close the rest, the guardian would have to learn whether the others' history passes through its own checkpoint, without loading that. This has not been tried.
