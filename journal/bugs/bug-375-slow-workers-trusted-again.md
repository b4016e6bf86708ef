# Bug 375: slow workers are trusted again

**Found by.** A separate review.

**How it showed.** Three workers that were 250 ms late were relied on again within 25 s, and a deposit took three times as long.

**Cause.** Their reports of copies raised the average by which they were judged.

**Fix.** Only workers that are relied on count towards it.

**Test.** `workers_that_stay_slow_stay_on_trial`.
