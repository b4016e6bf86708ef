# Bug 291: A reserve that the browser blocks was called silent

**Found by** a separate review.

**How it showed.** A page under HTTPS may not call an `http://` reserve, and said only that it was not answering.

**Cause.** A browser gives no reason for a call that fails.

**Fix.** The error names that cause, for gateways and shops too. The wallet still tries, since some browsers allow private addresses.

**Cost.** The error comes only after the usual 30 s.

**Test.** `web/test/accounts.test.ts`.
