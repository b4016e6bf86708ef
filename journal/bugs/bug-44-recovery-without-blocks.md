# Bug 44: a wiped guardian never recovered while the leader sent it no blocks

**Mended.**

## How it showed

With one bad link, a guardian with an empty disk followed a few blocks behind, and neither voted nor answered while the mint was busy.

## The cause

It looked for its new lane's name only in the very latest final block, which it was always still fetching.

## The fix

A block that it has committed will do too. It then counts its 12 views from the newest finalization that it knows of, which is no
earlier than the one that had it commit. So it waits at least as long as `simplex/standing.rs` requires. A head that came from a jump
does not count, since every finalization that it knows of may be older.

## The test

`a_guardian_recovers_although_the_leader_sends_it_no_blocks`, which failed without the fix.

## What it cost

Nothing.

## What is left

Nothing known. A separate review checked the wait against the argument in `standing.rs`, by reading, and found it long enough.
