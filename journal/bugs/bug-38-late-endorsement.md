# Bug 38: one late endorsement strands a returning guardian

**Mended,** by the work on [the checkpoint window](../checkpoint-window.md).

## How it showed

A cheat completed an endorsement in private, and showed it when the others no longer offered that checkpoint. A returning guardian asked for it for ever.

## The cause, and the fix

Guardians forgot their own uncertified checkpoints, so they passed on an endorsement that they could not serve. The window bounds how many there are, and they now keep them all.
Whoever hears an endorsement of one puts it on its shelf, and offers it. Of t signers, f+1 are honest, and each has the checkpoint or [replays its way to it](bug-39-files-nobody-has.md).
If the cheat tells only the returning guardian, that one passes it on.

## The test

cheats: `a_hoarded_checkpoint_that_nobody_offers_does_not_hide_the_one_on_the_shelves`, from a separate review, which saw it fail. It has epochs of two blocks now, so that 64 MiB of checkpoints fit in the window.
The old code cannot run this form. A second review had guardians shelve no checkpoint that is over 32 behind their latest, as if they had forgotten it, and the test failed: the mint was still closed after five minutes.
The simulator's family `hoarded` now tries such cheats among crashes and lost messages.

## What it cost

Nothing further.

A separate review checked `a_late_endorsement_of_a_checkpoint_that_nobody_offers_strands_nobody`, which had failed by under 100 ms. It gave a signature on a link of 1.5 s one payment and a second,
so a payment of 0.5 s failed it. The signatures came at most 1.56 s after the guardian was live, in ten runs. The test now allows 1.75 s, with no payment, and fails if the wait for a checkpoint has no end.
