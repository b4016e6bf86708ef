# Bug 287: One bad download broke the page of a first visit

**Found by** a separate test of the web wallet.

**How it showed.** After `crew.js` had failed once, the wallet took money and did not open offline. While that download stalled, no call ended.

**Cause.** The page registered its service worker once, and a failed installation undoes that. A job waited for its worker's script for ever.

**Fix.** The page registers again every few seconds, which does nothing once that has worked. A job is done on the page's own thread while its worker is late to start. That needs a timer, since a call's patience leaves out the time for verifying.

**Cost.** None.

**Test.** `web/browser-test/outages.test.ts`.
