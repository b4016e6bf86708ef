# Bug 229: `amend` said that a carried amendment still lacked an approval

**Found by** a separate test of the core.

**How it showed.** With three guardians down, a fifth operator approved a wind-down, and another withdrew just after. They were told "4 of the 5 approvals" and "You now approve nothing". Seconds later the mint wound down for good.

**The cause.** The fifth ballot had carried it, and it lacked only endorsements. Guardians did not show that, so `amend` judged by the ballots as they were by then.

**The fix.** `/ballots` names what is carried in a header, so that it is of the same moment as the ballots, and the body stays as it is. If more than f guardians name one, `list` says that nothing can stop it,
and the other steps wait until it is in force. `withdraw` then says that it came too late.

**The cost.** While too few guardians run to endorse it, those steps wait for their 60 s, and fail.

**The test.** federation: `an_amendment_that_is_carried_is_not_said_to_wait_for_approvals`. Stand-ins serve its pages, since no signal can hold a mint between the two rounds.
