# Bug 09: a guardian with the true history jumps to a false checkpoint

**Mended.**

## How it showed

Three guardians of four go back to copies, and certify epochs of another history. The fourth returns with the true one. It fetched their checkpoint,
took it for a later state of its own, and pruned its blocks.

## The cause

A checkpoint was held only against the sealed segments. What was in the tail, or still in the log, was compared with nothing.

## The fix

A guardian first replays every block on its own disk, and only then jumps. The store never removes an entry, and seals its tail as a whole. So a later state has each entry of our tail,
with the same value, in the very next file. If one is missing the guardian stops before anything is shelved or pruned, and says that its folder may be the last copy.

## The test

cheats: `a_guardian_with_the_true_history_does_not_give_it_up_for_a_false_checkpoint`. Without the fix the guardian runs on in the false history.
store: `a_manifest_that_lacks_an_entry_of_the_tail_is_not_a_later_one`, which fails without the comparison.

## What it cost

A guardian that returns replays its own log before it fetches. A jump reads one file once more, and sorts the tail. Neither was measured.

## What is left

A separate review found that one flipped bit in any segment got round the comparison. That is [bug 74](bug-74-rot-at-the-last-true-guardian.md).

A separate review looked for a way to stop a sound guardian with this, by reading, and found none: it takes a later checkpoint with t signatures, and a file that fails its hash counts as damaged, not as different.
