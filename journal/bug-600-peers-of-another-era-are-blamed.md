# Bug 600: after a signed restart, sound guardians were named as cheats

**Found by** a separate test of the operators' tools.

**How it showed.** In era 1, with the reserve down, a guardian on an empty disk logged "muting a guardian" for up to all six peers, in 11 starts of 14. So did guardians that were cut off or paused through a restart. The guide says that no sound guardian is muted.

**Cause.** Votes and certificates are signed under their era, and do not name it. Until gossip has brought the news, each side checks the other's with the wrong era.

**Fix.** Ignoring a peer and blaming it are now two steps, in `engine/suspects.rs`. What does not verify still closes the channel for 5 s, so a cheat costs no more than before. A guardian that does not vote yet blames nobody. One that votes blames a peer once both have committed a new block, which guardians of two eras do not do, or once it offends again after the 5 s. A peer that stops voting, as it does to change its era, is let off. There is no new timer or message.

**Other ways.** The era in each message would break a rolling upgrade of a mint that has been restarted. Forgiving every first offence would never name a cheat that sends one burst.

**Cost.** A cheat is named a block later. One that offends once while no blocks are made, or says that it does not vote, is ignored and not named.

**What is left.** A sound peer of another era is still ignored by the engine for up to 5 s. If it goes on voting in an ended era for longer than that, it is named.

**Tests.** `floods::nobody_is_named_while_a_guardian_may_be_in_another_era`. The other tests there, which are unchanged, show that cheats are still named.

**Expected to fail.** ordering: `nobody_is_named_while_a_sound_guardian_goes_on_voting_in_an_ended_era`. There it is the one left behind that names the others.
