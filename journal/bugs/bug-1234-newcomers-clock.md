# Bug 1234: a newcomer whose clock was put back between two runs got no seat

**Mended.** A separate test of the core found it.

**How it showed.** `setup join` was interrupted with its clock an hour ahead. The second run printed nothing, and got no seat.

**The cause.** It numbered its petitions by the clock. The ledger ignores a number below the last, and the newcomer never signed again.

**The fix.** The clock has no part in it. A petition is numbered above the last that f+1 guardians show, and is made again if the ledger passes it. The step is random, so that it differs from a petition of an earlier run that is still on its way.

**The test.** federation: `a_second_run_outbids_a_petition_of_the_first_whatever_its_number`.
