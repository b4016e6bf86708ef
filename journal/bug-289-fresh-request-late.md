# Bug 289: A shop refused a request that it had made after a restore

**Found by** a separate test of the web wallet.

**How it showed.** Another process restored the store. The shop's next order was `late`, even after `resume`, and its payer lost a fee.

**Cause.** `request` cannot wait for the store, and marks its salt from the last read. `resume` did not renew that.

**Fix.** It does.

**Cost.** One more read for each `resume`.

**What is left.** A request between the restore and the next read is still refused. A test in `web/test/known-bugs.test.ts` shows that, and is expected to fail.

**Test.** `web/test/asking.test.ts`.
