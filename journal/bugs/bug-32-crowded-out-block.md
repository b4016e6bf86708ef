# Bug 32: a leader kept two guardians from fetching a notarized block

**Mended.**

## How it showed

A cheating leader got a block notarized with a batch that two honest guardians lacked, and voted no more. The others went on to
the next view, so neither view had five votes to end the term. It then kept the two from fetching, for as long as it liked.

## The cause

The two needed now the block and now a batch, as the leader sent each and crowded it out again with junk. Each need was new, so it
was put to the leader, and none lasted until its timeout. Nobody else was ever asked. Reading the fetcher showed a third way:
handing over the batches one by one, each just in time, up to 512 of them. A mere *author* could do that too, to a guardian whose vote an
honest leader needs.

## The fix

- A notarized block that the engine waits for is *pinned*, with its parent and all that is here of its batches.
- A peer has one timeout for a lane's whole stretch of such a block, not one for each answer. Then the next peer is asked.
- An answer is taken from the first batch that is still needed, so the leader cannot make it stale by pushing its newest.
- The batches of a block that is only proposed are kept from pushes too, and their 30 ms of grace do not begin anew with each.

## The tests

The four in `ordering/src/tests/crowding.rs`. Without the fix, the three with a cheating leader saw no block in 120, 30 and 5 s.
The one with a cheating author failed until the last point above was added.
On real processes, with the attack `juggle`, a deposit failed after 90 s before, and takes 1.5 s now (one run each).

## What it cost

No format changed. An honest peer that needs more than a timeout for a stretch is replaced, and one answer may come twice.

## What is left

A separate review found that an author could hinder a leader's *repair* of its lane in such ways, and so cost it its term.
That is [bug 65](bug-65-hindered-repair.md). [Every wait](../waits.md) lists what ends the others.
