# Bug 80: while a cheat voted to quit, each lost packet cost a term

**Mended.** A separate review of the fix for [bug 71](bug-71-leader-blamed-for-vouchers.md) found it.

## How it showed

A separate review asked whether a cheat can halt the mint by voting to end every view. We found no halt. But with one more guardian dead, or a second such cheat,
any pause of 200 ms on one link between honest guardians ended the term. TCP makes such a pause of a lost packet.

In simulation, a random link paused again and again for 15 s. Terms lost, and the slowest batch, with two seeds each:

| pauses | two are dead | one or both cheat | they cheat, now |
|---|---|---|---|
| 200 ms, every 400 | 0, 0.5 s | 51, 0.8 s | 0, 0.4 s |
| 200 ms, every 100 | 0, 0.7 s | 57 to 61, 1.7 s | 0, 0.6 s |
| 500 ms, every 100 | 13 to 21, 2.9 s | 41 to 55, 4.7 s | 8 to 21, 2.9 s |

The last column includes the second fix for [bug 68](bug-68-silent-voter.md). Without that, no term was lost in its first two rows either.

## The cause

[A term that cannot finalize ends at once](../failover.md#what-was-changed): when somebody has voted to end it, and more than f have done so or are away. A guardian counted a peer as away if
it alone had missed it for 150 ms. It then voted to end the term, which made the count true for all the others.

## The fix

A peer is away if a quorum misses it, or if it has not reported as a voter for two timeouts. See `simplex/vigil.rs`.

## The test

ordering: `a_cheat_that_votes_to_end_every_view_does_not_make_a_lost_packet_cost_a_term`, which failed without the fix. We did not try it on real processes.

## What it cost

A lost term is ended up to 250 ms later if a death is so recent that no quorum has missed it. The tests of failover pass with their limits unchanged. No format changed.

## What is left

While f cheats vote to quit, 150 ms of silence from one honest guardian towards *most* of the others may still end a term. If that stalls the mint, the patience doubles with the timeouts.
