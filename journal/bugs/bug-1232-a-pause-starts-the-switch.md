# Bug 1232: a pause of f+1 guardians started a staged switch early

**Mended.** A separate test of the roster found it.

**How it showed.** Three of four had staged a program. Two of them were paused for 25 s. On waking the three switched, although the fourth had run all the time and had staged nothing.

**The cause.** A guardian called a peer absent after 20 s without a report, also if it had itself been paused or cut off.

**The fix.** Silence counts only while the guardian runs, and hears enough others for a quorum (`absence.rs`). A gap of 5 s in either begins the count again. The ledger's rule is unchanged.

**The cost.** After such a gap, a switch waits another 20 s for a guardian that really is down.

**The test.** guardian-server: `a_guardians_own_pause_or_cut_is_no_evidence_that_another_is_down`.
