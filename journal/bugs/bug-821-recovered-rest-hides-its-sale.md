# Bug 821: A recovered rest read "Done" while its sale lacked 900 of 1,000

**Found by** a separate test of the wallets.

**How it showed.** A stall took 900 offline and asked for the rest. The payer locked the 100, and took the 900 back. The stall's tab was closed, so it had to recover the locked token. That screen did not say that anything was missing.

**Cause.** A recovered token has no request. It counted in the sums of its sale's other payments, but showed no sale itself.

**Fix.** It is held against the request of its sale's first payment. If the sale has no earlier payment, the wallet does not know what was asked, and shows the amount alone.

**Cost.** The screen of such a token reads the whole history, if the latest operations lack its sale.

**Test.** `web/test/sales.test.ts`.

**A fault of the first fix,** found by a separate test. A second 100 that was recovered after the sale was paid read "900 missing". Such a token is now held against its own amount.
