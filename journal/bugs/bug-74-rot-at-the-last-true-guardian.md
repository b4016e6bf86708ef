# Bug 74: one flipped bit makes the last true guardian delete its history

**Mended.** It takes [bug 8](bug-08-all-from-backups.md) first: a quorum has gone back to backups, and has certified another history.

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
- That log is kept whole, and the guardian never deletes a log from the quarantine, not a damaged one either. That it has been live since proves nothing, if the others' history is false.
  Logs have a bound to themselves, so neither they nor other files take the others' room. It is checked once, before the first section. A copy from an earlier start is not counted, but replaced
  if the section still begins with it. So no length of the log and no number of starts fills the quarantine. If *earlier* logs have filled it, the guardian stops, says so, and deletes nothing.

## The tests

They are in `cheats/last_copy.rs`. `rot_in_a_segment_that_the_others_have_…` and `rot_in_a_segment_that_no_other_has_…` failed before the fix. `rot_in_the_newest_tail_…` and
`the_same_rot_in_every_newest_tail_…` fail without its second part, and `rot_in_both_tails_does_not_cost_a_segment_of_the_true_history` without its third.
`the_same_rot_in_every_first_tail_…` fails without the fourth. `rot_in_both_tails_does_not_cost_the_true_history`, `rot_in_both_checkpoints_…` and `rot_in_the_newest_tail_and_the_log_…` fail without the fifth.
`rot_in_both_tails_and_a_half_full_quarantine_…`, `a_rotten_log_that_may_be_the_last_…`, `a_log_is_kept_whole_…` and `the_copy_of_its_log_does_not_stop_…` failed before the sixth.
`a_guardian_that_can_load_no_checkpoint_comes_back_to_a_sound_mint`, `a_guardian_that_cannot_keep_its_log_…`, and the disk crate's `a_growing_log_is_kept_whole_…` and `logs_and_other_files_…` guard against the fix doing harm.
None writes a log of gigabytes: they use a small bound, or a copy whose name claims that length.
With seed 27001 on a debug build, the probe's `damage`, `state_lost_everywhere`, `passing_read_error`, `bad_sector`, `three_flipped_bits` and `power_cut_catching_up` pass.

A separate review of the first three parts, and of the fixes for bugs [73](bug-73-two-marks.md) and [79](bug-79-hashes-in-the-quarantine.md), broke none of them. With the first five parts, the simulator's seeds 9600000 to 9600299 pass.
So do the probe's power cuts, halts, `damage`, `state_lost_everywhere`, `bad_sector` and `three_flipped_bits`, with seed 9600002 on a debug build.
With the sixth, the simulator's seeds 7400000 to 7400079 pass, and so do the probe's `damage` and `three_flipped_bits`, with seed 7401 on a debug build.

## What it cost

Every start reads the newest tail once more. With a damaged one, it replays from one checkpoint earlier. One that can load no checkpoint copies its whole log at each start, until it has caught up,
and its old tails stay in the quarantine until the operator deletes them. None of this was measured, and no format changed.

The quarantine may now take twice the room: 4 GiB of logs and 4 GiB of the rest, each passed by the last that it took.
And it costs availability. Old logs used to be deleted to make room. Now, once they come to 4 GiB, the next log that must be set aside stops the guardian, also in a sound mint.
That takes repeated damage, and an operator who has passed over `FilesMovedAside`. A power cut while a damaged log is being moved can bring that stop one log earlier, since the part that was copied counts.

## What we got wrong

A first version copied the whole log under the one bound. A cheat can make a log 2 GiB long, so that could fill the quarantine, and stop a guardian of a sound mint at its next step.
A second copied it only as far as the quarantine stayed half empty, and deleted the copy when it made room. That lost the blocks.

A guardian could do without the copy if it learned that the others' history passes through its own. Peers do not keep the blocks that would show it. That was not built.

## A review of the last fix

On real processes the last true guardian kept every checkpoint, segment and byte of its log in 25 cases of 25, where it had lost the log in 2 of 2. But the guide and the log let an operator delete them once the guardian was live and an audit passed,
and both can be so on a false history. They no longer do. The review also found that a changed test of the disk crate had lost two checks, which are back.
