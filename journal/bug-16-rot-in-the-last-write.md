# Bug 16: rot in the last write, or in the vote journal, passes unnoticed

**Partly mended.**

## How it showed

We flipped one bit in a vote for an open view, at a guardian whose votes no peer had heard. It started, and voted. The library takes a bad checksum for a torn write, and falls back on the
page's earlier one. Peers keep only the newest vote of each kind, so they could not have shown an older one either.

Rot in the log's last write was noticed after a kill. But the watermark was written just after the write was relied on, and not at all for what a start had fsynced.

## The fix

The vote journal has a watermark like the log's. After each fsync, and before the vote leaves, it notes the length of each section. A start that finds less in an open view
recovers. A loss in a decided view costs nothing, since the engine now always starts above the journal's last finalization.
The log's watermark is written before anything relies on the write, and at each start.

That left a power cut, which may take the notes, since they are not fsynced. A separate review tried three ways:

| way | outcome |
|---|---|
| Fsync each note | It doubles what a vote waits for. 14 tests of timing failed, and members waited up to 6 s in them. |
| Fsync a copy of the write in another file, at the same time | A vote waits for the slower of two fsyncs. Tests that fill the window in 30 s failed. |
| **A spare copy in the padding of the same page** | One write and one fsync, as before. |

A start that finds more in the spare than in the original takes the spare. That need not tell rot from a tear, so a joint power cut halts nobody.
A view with over 2,036 bytes of entries has no spare, and its note is fsynced.

## The tests

ordering: `rot_in_any_open_vote_is_noticed_with_no_peers_help` fails without the watermark, `no_open_vote_is_lost_to_rot_though_a_power_cut_took_the_watermark` without the spare,
and `rot_in_a_view_too_long_for_a_spare_is_noticed_after_a_power_cut` without that fsync. `rot_in_a_view_that_is_decided_costs_no_vote`,
`rot_in_the_last_write_of_the_log_is_noticed` and `no_moment_of_a_joint_power_cut_passes_for_rot` are controls, which passed without them.

## What it cost

One small write, with no fsync, after each fsync of the journal. A new file, `ordering-synced/766f746573`. More than f guardians with rot in open votes now halt the mint, where they used to vote on.
A start reads the journal once more and fsyncs the note. Long views wait for two more fsyncs: by arithmetic those of federations above about 16, and not of seven.

## What is left

A vote is lost unnoticed only if a power cut takes its note, and both of its copies rot while the disk reports no error. They share a page, so one page that silently reads as zeros would do it.
ordering: `a_blank_page_of_votes_is_noticed_though_a_power_cut_took_the_watermark` is expected to fail. Closing that takes a second fsync, as in the table, or a spare in another page, which the library would cut off. We did not try to hide one from it.

After a power cut, rot in the log's last writes may still pass for a tear. They are then cut off and fetched again, as they would be if it were noticed, but no copy is kept.
No vote is in the log, and [no answer rests on it](rollbacks.md).
