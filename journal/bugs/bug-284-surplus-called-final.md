# Bug 284: A stall was told of a surplus that was not final

**Found by** a separate test of the web wallet.

**How it showed.** Offline it took a plain token of 700, which the payer took back, and then a locked one of 740. It read that it had 700 too much, and that the payment was final.

**Cause.** The sentences about a surplus and a second payment counted all that had come.

**Fix.** Both name what is not final, and say to give nothing back for it yet.

**Cost.** None.

**Test.** `web/browser-test/stall.test.ts`.
