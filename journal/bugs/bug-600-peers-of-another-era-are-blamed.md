# Bug 600: after a signed restart, sound guardians were named as cheats

**Mended,** by [the second fix](#the-second-fix). The first made the false accusation rarer, and is gone.

**Found by** a separate test of the operators' tools.

**How it showed.** In era 1, with the reserve down, a guardian on an empty disk logged "muting a guardian" for up to all six peers, in 11 starts of 14. So did guardians that were cut off or paused through a restart. The guide says that no sound guardian is muted.

**Cause.** Votes and certificates are signed under their era, and do not name it. Until gossip has brought the news, each side checks the other's with the wrong era.

**The first fix.** Ignoring a peer and blaming it are now two steps, in `engine/suspects.rs`. What does not verify still closes the channel for 5 s, so a cheat costs no more than before. A guardian that does not vote yet blames nobody. One that votes blames a peer once both have committed a new block, which guardians of two eras do not do, or once it offends again after the 5 s. A peer that stops voting, as it does to change its era, is let off, but twice at most: it may be late to begin this era, and early to begin the next. There is no new timer or message.

**Other ways.** The era in each message would break a rolling upgrade of a mint that has been restarted. Forgiving every first offence would never name a cheat that sends one burst.

**Cost.** A cheat is named a block later. One that offends once while no blocks are made, or twice while it says that it does not vote, is ignored and not named. So is one that sends false finalizations only to a guardian that does not vote yet, for as long as that one does not vote. `peer_ignored_total` counts them all.

**What that left.** A sound peer of another era is still ignored by the engine for up to 5 s. If it stays in an ended era for longer, that repeats, and either side may name the other.

**Two faults of the first fix,** found by a separate review.

- The tests' checks that no honest guardian was muted read `peer_mutes_total`, which now counted only those who were named. They read `peer_ignored_total` instead, which `Muter::ignore` counts. `floods::a_story_fails_if_an_honest_guardian_is_muted_without_being_named` shows what they had missed.
- Each report of not voting dropped the charge, so a cheat that always said so was ignored for ever and never named. Mutings are now counted apart from the charge. The test is `floods::a_cheat_that_says_that_it_does_not_vote_is_named_if_it_goes_on`.

## The second fix

The peers' protocol was changing anyway, so nothing stood against naming the era.

| option | verdict |
|---|---|
| each connection begins by naming its era | The plan. But a guardian connects before it may open its folder, which holds the era. And the network library hands over messages without their connection. |
| each report names the era | A peer's first votes on a new connection can overtake its first report, and would be judged by the old one. |
| a tag before each message of the engine | Chosen. It needs no state, and cannot be out of date. It costs 12 bytes a message after a restart, and none in the first era. |

`suspects.rs` and its excuses are deleted, and whoever is muted is named.

**Tests.** ordering: `nobody_is_muted_while_a_sound_guardian_goes_on_voting_in_another_era`, `a_false_vote_of_a_later_era_mutes_its_sender` and `a_cheat_that_says_that_it_does_not_vote_is_named_at_once`.
