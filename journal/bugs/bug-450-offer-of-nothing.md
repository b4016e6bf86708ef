# Bug 450: a restore's offer outlives its money

**Found by** a separate test of the web wallet, in Chromium.

**How it showed.** A member left a restore's offer alone, and redeemed everything. The offer then read "Your 12 words have 0", and its line in the history still said "Found", with the old sum.

**Cause.** Since [bug 274](bug-274-offer-held-the-balance.md) an offer holds no notes, so they can be spent. Its sum was stored at the search, and no payment ended it.

**Fix.** Each write renews the sum. The offer ends, and leaves the screens, once nothing is left or on its way.

**Cost.** What another device spends still shows only when the member agrees, since that takes a search.

**Test.** `web/test/offers.test.ts` and `web/browser-test/rivals.test.ts`.
