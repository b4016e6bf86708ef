# Bug 603: `amend` never sent a lost ballot again

**Found by** a separate test of the servers.

**How it showed.** All guardians rebooted during `amend propose`. The mint served again, but the command waited for 60 s and failed with "the guardians have your word". They did not have it.

**Cause.** Until a ballot is ordered it may be only in the guardians' memory. The command sent it once, and then only looked.

**Fix.** At each look, it sends the same ballot again if that is not ordered and a guardian lacks it. A ballot has a number, so a repeat cannot undo a later one. The steps of `recover` need nothing: the reserve saves their approvals.

**Cost.** None while no guardian loses it.

**Test.** `amended::a_ballot_that_the_guardians_have_lost_is_sent_again`.
