# A stall read "Paid" with most of the price at risk

**Found by** a separate test of the screens, in Chromium with touch.

**How it showed.** Offline, it took 7.00 in a token that was not locked, and asked for the missing 0.40. That came locked, and the screen said "Paid" and "final". The payer then spent the 7.00. A sale that was settled stayed "missing" in the history, and its rest could be asked for again.

**Cause.** Each payment was held against its own request alone, and nothing tied the request for the rest to the first.

**Fix.** The request for a rest names the first in its `id`. `app/sales.ts` sums the parts from the stored operations, and each part shows the state of the whole sale. What comes after a sale is paid in full stands alone, so that a cent for an old request is never "Paid".

**Cost.** The payer of a rest sees an order's name. Rests that an earlier release took have no name, and stay apart.

**Test.** `web/browser-test/stall.test.ts`.
