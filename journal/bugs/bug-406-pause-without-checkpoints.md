# Bug 406: the mint pauses while f guardians sign no checkpoint and one more is down

**Open.** It is the price of [the checkpoint window](../checkpoint-window.md), which has the options, and it takes more than f faults. Nothing is lost.

## The cause

The cheats still vote, so blocks could be ordered. But no checkpoint gets t signatures, so nothing can be pruned, and guardians stop before their disks fill. Service returns with the absent guardian.

## Why no change can keep such a mint open

With one guardian down, each quorum needs a cheat. Cheats that stop voting are to the others just f more guardians that are down, and promise 5 then demands that requests wait. So whatever is done about checkpoints, the same f+1 faults pause the mint.

That is no proof that this one behaviour must pause it. These ways round were weighed again, and none was built:

| option | why not |
|---|---|
| Put the checkpoint's hash in a block, so that a vote signs it | Votes would wait for applying and for the checkpoint's fsync. A cheat then withholds its vote, and the mint pauses sooner. |
| Prune behind t−1 signatures | It serves only the case of one guardian down. With two of seven down, the mint is back at f+1, which [may be one honest disk](../checkpoint-window.md#the-options). |
| Widen the window to the free disk | The log's index in memory and the time to restart grow with it, and the pause still comes. |

The expected failure below also contradicts the tests in `window/` that a disk stays bounded, unless guardians prune without t signatures.

## The test

cheats: `the_mint_stays_open_while_a_cheat_signs_no_checkpoint_and_another_guardian_is_down` is expected to fail.
