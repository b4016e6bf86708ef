# Bug 42: f cheats kept the timeouts too short for ever

**Mended.**

## How it showed

One honest guardian's messages took 5 s. Two cheats voted for no honest block, so honest leaders needed the slow one, and timed out.
As leaders, the cheats had heartbeats finalized by the quick ones. Nothing was ordered in 300 s.

## The cause

Any finalization ended the stall and helped to halve the timeouts.

## The fix

A finalization does neither while a batch that an earlier term left waiting is still not committed. The stall then goes on from where
that term left it. A term's own heartbeats add nothing to it, so a censor cannot buy time by raising the timeouts.

## The test

`timeouts_grow_to_fit_the_honest_although_cheats_finalize_heartbeats`, which failed without the fix.

## What it cost

No format changed.

## What is left

Cheats that do order all that waits, once in each of their terms, can still shorten the timeouts. Batches then wait for one round of leaders.
A cheat that could keep its own lane from every honest leader would keep the timeouts from shrinking. A separate review found
ways to keep it from one. They are mended as [bug 65](bug-65-hindered-repair.md), which also has a test that the timeouts shrink meanwhile.
