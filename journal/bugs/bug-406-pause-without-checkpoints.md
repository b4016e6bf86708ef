# Bug 406: the mint pauses while f guardians sign no checkpoint and one more is down

**Open.** It is the price of [the checkpoint window](../checkpoint-window.md), which has the options, and it takes more than f faults. Nothing is lost.

## The cause

The cheats still vote, so blocks could be ordered. But no checkpoint gets t signatures, so nothing can be pruned, and guardians stop before their disks fill. Service returns with the absent guardian.

## The test

cheats: `the_mint_stays_open_while_a_cheat_signs_no_checkpoint_and_another_guardian_is_down` is expected to fail.
