# Bug 285: A rest that was recovered left its sale missing

**Found by** a separate test of the web wallet.

**How it showed.** The tab was closed while it asked for the last 340 of 740. Once that was recovered, the sale still lacked it, and the stall ended with 1,080.

**Cause.** A recovered token was held against no request, and the wallet had forgotten the request.

**Fix.** A rest's salt begins like that of the first request, and a recovery keeps its token's salt. So it counts for its sale on whichever screen it is entered.

Holding it against the request that is shown was the other way. An old token would then pay a new sale.

**Cost.** None. The rest's `id` showed the payer that link already.

**Test.** `web/browser-test/stall.test.ts`.
