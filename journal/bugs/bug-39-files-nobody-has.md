# Bug 39: after a power cut, all wait for files that only their replay would make

**Mended.**

## How it showed

During a joint replay a cheat showed an old endorsement, and each guardian swept away the files of later checkpoints. It then showed a newer one, and each left its replay to fetch those files.

## The cause

A jump could interrupt the replay, and the fetch of files had no end but a later checkpoint.

## The fix

No guardian jumps before it has replayed its own log, which makes the files of all that it has signed. And a fetch that brings no byte for 12 s is given up, so that the blocks get their turn.

| in catching up, a guardian waits for | until |
|---|---|
| its own blocks | they are read, with no peer's help |
| a checkpoint's bytes, of all peers at once | 3 s have passed, doubling. The blocks then get as long |
| its files, of each donor in turn | no byte has come for four times that, or a later checkpoint has been known for 1 s, doubling |
| blocks | none has come for 2 s while a checkpoint is ahead, or peers have pruned them |
| a damaged segment that is in use | a peer gives it. It asks them all, again and again |

## The test

cheats: `a_hoarded_checkpoint_whose_files_nobody_has_does_not_stop_the_replay`. Without the fix the mint is still closed after five minutes.
Its epochs are of two blocks and its reads take 400 ms, so that the replay is long although the window bounds it.

## What it cost

The same replay as for [bug 9](bug-09-false-checkpoint.md).
