# The example shop missed an order that `resume` finished

**Found by** a separate review, from reading.

**How it showed.** The shop answered `pending`, later got the money, and the payer never asked again. No order was reported.

**Cause.** It reported an order only while answering a delivery.

**Fix.** It also reads its history for payments that are done. A file for each order makes it hand over once, also after a restart. The wallet cannot know what was handed over, so its store could not do that job.

**Cost.** At its start it reads the whole history once.

**Test.** `web/browser-test/shop.test.ts`.
