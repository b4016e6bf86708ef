# Bug 74: one flipped bit makes the last true guardian delete its history

**Partly mended.** It takes [bug 8](bug-08-all-from-backups.md) first: a quorum has gone back to backups, and has certified another history.

## How it showed

The guardian with the true history returns to them, as in [bug 9](bug-09-false-checkpoint.md). A separate review also flipped one bit in one of its segments, even in one that all share, or in its tail.
It then took the false checkpoint, and deleted its own checkpoints, its later segments and its blocks.

## The cause

A later checkpoint is compared with the state that the store has loaded. A damaged state is not loaded, and its repair was given up after a second for any later checkpoint.

## The fix

- Sealed segments are repaired first, however long that takes, since every later checkpoint needs them too. If no peer has one, the guardian waits, and deletes nothing.
- If the newest tail is damaged, the guardian starts from the checkpoint before, if its log leads on from there. The replay makes the tail again.
  That also mends a tail with the same rot at every guardian, for which all would have waited.
- A checkpoint that lacks a segment of one on the shelf stops the guardian, whether or not that was loaded.

## The tests

They are in `cheats/last_copy.rs`. `rot_in_a_segment_that_the_others_have_…` and `rot_in_a_segment_that_no_other_has_…` failed before the fix. `rot_in_the_newest_tail_…` and
`the_same_rot_in_every_newest_tail_…` fail without its second part, and `rot_in_both_tails_does_not_cost_a_segment_of_the_true_history` without its third.
With seed 27001 on a debug build, the probe's `damage`, `state_lost_everywhere`, `passing_read_error`, `bad_sector`, `three_flipped_bits` and `power_cut_catching_up` pass.

## What it cost

Every start reads the newest tail once more. With a damaged one, it replays from one checkpoint earlier. Neither was measured, and no format changed.

## What is left

A guardian that can load neither of its checkpoints still has nothing to compare, but for their sealed segments. It takes the others' word, and prunes its log.
`rot_in_both_tails_does_not_cost_the_true_history` shows that, and is expected to fail. The same holds if both checkpoints are damaged, or the newest tail and the log.

To stop there would keep every such guardian from coming back unaided, also in a sound mint. To copy the log and the checkpoints into the quarantine before the jump would keep them, until it makes room.
That has not been tried. It would have a guardian in a sound mint copy gigabytes, and perhaps fill its quarantine, before it returns.
