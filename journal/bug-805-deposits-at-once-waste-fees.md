# Bug 805: Deposits at once waste transfer fees

**Open. Found by** a separate test of the fix of [bug 803](bug-803-two-deposits-plan-one-move.md). It is older than that fix.

**How it shows.** With a transfer fee of 10 and six accounts of 1,000, the web wallet began five deposits of 1,170 at once. Four were made, for up to 170 in fees, and one got 602. In turn, all five cost 100.

**Cause.** Each deposit plans by itself, and moves on what another has gathered.

**Left to try.** Have deposits gather in turn, across tabs too. No fix has been built.

**Test.** `web/test/known-bugs.test.ts`.
