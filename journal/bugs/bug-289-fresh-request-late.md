# Bug 289: A shop refused a request that it had made after a restore

**Found by** a separate test of the web wallet.

**How it showed.** Another process restored the store. The shop's next order was `late`, even after `resume`, and its payer lost a fee.

**Cause.** `request` cannot wait for the store, and marks its salt from the last read. `resume` did not renew that.

**Fix.** It does. And `request` reads the store just after it has returned. If that shows a restore, it writes the request's salt into the purse, until the next restore.
A time in the salt would need no write, but an overtaken original would then go on making requests that both stores take.

**Cost.** One more read for each `resume`, and one write for such a request. A process that is killed before that write leaves the request `late`, and its token good.

**Test.** `web/test/asking.test.ts`.
