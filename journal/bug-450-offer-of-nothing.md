# Bug 450: a restore's offer outlives its money

**Open.** A separate test of the web wallet saw it in Chromium. No money is lost, and the balance is right.

**How it shows.** A member leaves a restore's offer alone, and redeems everything. The offer then reads "Your 12 words have 0", and its line in the history still says "Found", with the old sum.

**Cause.** Since [bug 274](bug-274-offer-held-the-balance.md) an offer holds no notes, so they can be spent. Its quote follows the balance, but its sum is stored at the search, and no payment ends it.

**What it would take.** An offer ends once nothing is left to move, and its line shows the quote's sum. That was not tried.

**Test.** "A restore's offer outlives its money", in `web/test/known-bugs.test.ts`, is expected to fail.
