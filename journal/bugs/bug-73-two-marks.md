# Bug 73: a noticed rollback is forgotten, and a torn mark costs the vote

**Mended.**

## How it showed

The mark that says whether a disk may vote is in two files, which take turns. A tester found this in a separate review of the disk fixes. The review had a guardian notice its rollback, and then deleted the newer file.
The next start found "intact" in the older one. So did a start after rot in the newer one, if a kill came between moving the one aside and the other.
Such a guardian votes, unless a peer shows it its loss once more.

The other way round, a guardian with a [rotten log](bug-43-three-flipped-bits.md) writes a mark, and a power cut may tear that write. It then took its whole disk for lost.
With two of four, that halted the mint for good.

## The cause

"Recovering" was in one file only, so the other could not be trusted. A bad file was therefore never done without, but a missing one was.

## The fix

"Recovering" goes into both files before anything relies on it. Either can then stand in for the other. A bad one is copied to the quarantine and emptied.
The other is at most one step behind, and that step is safe: it says "recovering" for longer, or "intact" of a new log, which the peers' milestones then show to be short,
or "refilling" of a whole one, which votes do not depend on.

## The tests

They are in `ordering/src/tests/marks.rs`, and all three failed before the fix: `a_noticed_rollback_outlives_either_mark`,
`a_noticed_rollback_outlives_a_rotten_mark_whenever_the_next_start_is_cut_short` and `rotten_logs_cost_no_vote_though_a_power_cut_tears_the_marks`.

## What it cost

One more fsync when a recovery begins. No format changed.

## What is left

A mark that is put back from an old copy is a [rollback](bug-04-missed-rollback.md) like any other, and only peers can show it.
