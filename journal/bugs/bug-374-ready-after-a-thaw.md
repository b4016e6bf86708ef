# Bug 374: a guardian that has thawed is ready too early

**Found by.** The probe, on later work. It was not reproduced on real processes of this code.

**How it showed.** Two guardians said that they were ready while 770 blocks behind. When two others stopped, the mint stood still.

**Cause.** The judge looked for stalls, and a ledger that catches up moves.

**Fix.** A guardian has the obstacle `behind` while f+1 peers are over 64 blocks ahead. So f liars cannot raise it.

**Test.** `a_guardian_that_has_thawed_is_unready_until_it_is_near_the_others`.
