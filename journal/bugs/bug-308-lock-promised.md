# "You cannot take it back" preceded a token that anyone could take

**Found by** a separate test of the screens, in Chromium with touch.

**How it showed.** With the mint silent, the question was that of a locked payment, and the token was not locked.

**Cause.** The quote went by the browser's being online, and `pay` by the mint's answer.

**Fix.** `pay` takes the quote's `isLocked`, and makes that kind of token or throws 721. The screen then asks again, with the other token's fee and risk.

**Cost.** With the mint silent, a payment takes a second question and a second wait of 5 s.

**Test.** `web/browser-test/outages.test.ts` and `web/test/asking.test.ts`.
