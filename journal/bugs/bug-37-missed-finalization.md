# Bug 37: a guardian that missed the last finalization never got it

**Mended.**

## How it showed

A guardian missed the finalizations of some 55 blocks, the others notarized a few more, and f of them died. Nothing was ordered
again, though no message was lost from then on. Restarts did not help.

## The cause

A guardian stores no block more than 64 above its head, and its head moves only by a finalization. The others needed its vote for the
next one, and Simplex repeats a finalization only if it is of the view just before.

## The fix

While nothing is finalized, every guardian sends its newest finalization to all, four times a second (`simplex/reminder.rs`). It goes
on the engine's own channel, so a known one is dropped unchecked and a false one mutes its sender. Nobody has to notice the gap.

## The test

`service_returns_although_a_guardian_has_missed_the_last_finalization`, which failed without the fix.

## What it cost

About 2 kB a second to each peer during a stall. No format changed.

## What is left

Nothing known.
