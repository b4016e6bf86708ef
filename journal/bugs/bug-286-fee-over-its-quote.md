# Bug 286: A fee was higher than the one that was shown

**Found by** a separate test of the web wallet.

**How it showed.** Money arrived between a payment's quote of 0 and its change, and 16 was taken unasked. Its lead held too: a token that was accepted offline for a fee of 8 cost 46 after three payments, and a locked one 80 in place of 42.

**Cause.** A fee follows from the notes at hand, and the wallet planned again once the mint answered.

**Fix.** A payment takes its quote's fee as a limit, and tests it in each write. The screen then asks again. Money that comes in stores the fee that it had when it began, and does without small notes or padding that would cost more.

Padding can also lower a fee, and may be spent before the reissue: a token of 323 cost 10 in place of 6. So a locked token's quote is the larger of the two, and the screen then says "at most". To set the padding aside at once would keep it from offline payments.

**Cost.** A wallet may restock later, and pad a locked token less.

**Test.** `web/test/fees.test.ts` and `web/browser-test/rivals.test.ts`.
