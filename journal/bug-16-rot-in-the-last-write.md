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

## The tests

ordering: `rot_in_any_open_vote_is_noticed_with_no_peers_help` fails without the watermark. `rot_in_a_view_that_is_decided_costs_no_vote` and
`rot_in_the_last_write_of_the_log_is_noticed` are controls, which passed without it.

## What it cost

One small write, with no fsync, after each fsync of the journal. A new file, `ordering-synced/766f746573`. More than f guardians with rot in open votes now halt the mint, where they used to vote on.

## What is left

The notes are not fsynced. After a power cut they may be old, and rot in the last writes before that cut passes for a tear, unless a peer shows the vote. That takes two faults in the same few kilobytes.
An fsync of the note would close it, but would double the fsyncs that every vote waits for. We did not try that. Taking each bad page for rot would halt the mint after a joint power cut.

ordering: `rot_in_an_open_vote_is_noticed_though_a_power_cut_took_the_watermark` is expected to fail.
