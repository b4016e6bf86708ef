# Bug 154: two guardians that were behind asked each other, and the mint stood for a minute

**Partly mended:** one cause is gone, but the stall [can still last 14 s](#what-is-left). No answer was wrong.

## How it showed

[The probe](../runs/promise-checks.md#a-stall-after-a-long-freeze) froze two guardians for 65 s, thawed them, and froze two others. The five that ran ordered nothing for 60 s.
In a repeat, the thawed two were 770 blocks behind and gained about 64 for each timeout. One had 86 requests unanswered by the other, and two by the three that had the blocks.

## The cause

The fetcher first left out the peers whose windows were full, and then preferred those that report having the block. So once the three holders were busy, it asked the other guardian that was behind.
A peer is silent about what it lacks, so the next block waited out a timeout. Timeouts double while nothing is ordered, so each such wait made the next longer.

## The fix

While f+1 peers report having a final block, no first request goes to one that reports lacking it. One of the f+1 is honest, and will have room soon.
With fewer, and for a second request, all peers are asked as before, so no false report hides the one that has the block.

## Wrong guesses

- We first suspected the engine: a lost leap, or votes to end different views. A search of 82 simulated schedules found no halt. The probe's metrics then showed the heights.
- We wrote two whole simulations, and neither would guard the fix. With 1,000 blocks missed, the stall fell only from 4.4 to 6.7 s (three seeds) to 4.0 to 4.1 (six).
  With 500 missed after 9 s without answers, it was 2.3 s either way. So the tests in `replica/fetch.rs` check the choice itself, and the probe's `freeze_for_long` the whole.

## What is left

On real processes with the fix, six such scenes stalled for 0.8, 1.0, 13.6, 14.2, 14.2 and 14.4 s, where the probe allows 15. The machine had a load of 390.
Before the fix, at a load of 200, the usual stall was 6 to 13 s, and 4 scenes of 26 passed 15 s. So the usual stall is no shorter, and six scenes are weak evidence that the long one is gone.

We did not trace those 14 s. Three things add to them:

- A guardian that thaws can say that it is ready while it still lacks a minute of blocks.
- Timeouts are 2 to 4 s just after a thaw.
- A request that a dying peer owed may still go next to one that is behind, which costs such a timeout.

**Not seen since.** On `8c260d9b`, a separate test froze two guardians for 65 s, and two others once those were ready. The mint served again after 0.1, 0.3 and 0.1 s. Which change ended the stall is not known.
