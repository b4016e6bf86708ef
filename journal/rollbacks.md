# An old disk that answered

## The problem

A separate review made one guardian's links 50 ms slower, copied its folder, spent a note, killed all guardians
and put the copy back. The guardian went live and signed "unspent" at position 13, having signed "spent" at 16:
seven times of seven. With the ordering log removed at all seven, they were live at position 0.

There were two causes.

- **Peers forgot.** They kept each other's newest votes in memory only. After a joint restart all that was left
  was the last finalization, which bears the five quickest votes, and so never a far guardian's.
- **Answers rested on noticing.** A guardian that found nothing amiss answered as soon as it was within a few
  blocks of its peers. But no guardian can always notice. One that was rolled back, and whose later votes
  nobody heard, is in exactly the state of one that crashed at the time of the copy.

## Why 10,000 seeds had missed it

We guessed that the simulator never drew the case. It did draw it, and then excused it. When a guardian went live
on an old disk, the simulator wrote "a rollback went unnoticed" and **marked it as a cheat**, and the checker holds
nothing against a cheat. In seeds 0 to 599 of `4fccf01` that happened in 19 runs, of 134 with an old disk, and all passed. No run
could have failed for this bug.

The draws were also kind. All links were alike between faults, the other guardians kept running, and a folder
was lost only as a whole.

Now such a guardian is held to every promise to clients. Only a double vote is excused, and it is counted. The
simulator draws unequal links, joint restarts with late starters, joint rollbacks, and single folders that are old or
missing. Two directed families do nothing else wrong, and so may demand that the loss is noticed.

| `cargo xtask simulate` | failed before the mend | after |
|---|---|---|
| `--ordeal rollback` | 15 of 24 | 0 of 96 |
| `--ordeal missing-folder` | 20 of 24 | 0 of 96 |
| mixed seeds | 1 of 600: seed 501, "went back from 14 to 11" | 0 of 1,500 |

The old code could pass a directed seed by not getting as far as the fault, which waits for a calm mint. In the 1,500
mixed seeds, 85 losses went unnoticed, harmless ones included, and none led to a wrong answer or a double vote.

## Answers: a barrier at every start

| option | |
|---|---|
| Answer at the height that t−1 peers report | Cheats report a low one, and the honest ones among them may all be behind. |
| Have f+1 peers save each height before signing from it | Exact, but a round trip and an fsync more for every request. |
| **Wait for a block that was made after this start** | One empty batch and one round of ordering for each start. Nothing for a request. |

Recovery had that barrier already, so we made it the rule. It is the read barrier of Raft's new leaders, with a
nonce in place of a term. The price is that a restarted guardian does not answer while nothing can be ordered.

## Votes: peers remember on disk

| option | |
|---|---|
| Recover at every start | Nobody could vote after a joint restart. |
| Put the peers' votes in the ordering log | Free under load, but an idle log would grow with each empty view, and never be pruned. |
| Fsync them as they come | It would double the fsyncs of a view. |
| **Write them at once, and fsync four times a second** | A kill loses 13 ms of them, and a power cut 250. Nothing waits for it. |

Votes alone were not enough. A guardian that is far away gets the certificate before it has voted, and then does not
vote. And a log can be old while the vote journal is whole. So each guardian also signs the height that its disk has
reached, as a *milestone*. It sends none while it probes, or it would be shown its own new one as forgotten.

What is left cannot be noticed by anybody, and [`docs/security.md`](../docs/security.md#old-disks) lists it. To shrink its harm, the engine now starts above
the newest finalization that any peer shows, so it cannot vote again in the views that were decided while it was away.

## What else turned up

- One directed seed in 96 seemed to miss its rollback. It had noticed, but recovered entirely while its phase said
  "catching up", so no operator would have known either. `/status` now has `lost_disk`.
- The empty batch at each start changed the order of events in the failover test, which then failed: 558 ms, where 450 are
  allowed. The cause was old. A guardian that lacked the dead leader's last block asked a peer that lacked it too, and waited out a
  timeout. It now asks one that voted for the block. We first had it give up on the dead leader sooner, which changed nothing.
  Over 400 moments of a ragged death of two leaders, the worst stall was 464 ms before all this, 654 with the new order, and 468 with the mend.
  So one or two in 400 are still over 450.
- A fetch that begins before all links are up again can wait 2 s for a donor that never got the question. We left that.
