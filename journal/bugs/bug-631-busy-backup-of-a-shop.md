# Bug 631: a shop's backup said `spent` if deliveries overlapped

**Found by** a separate test of the wallets. It was a gap in the fix of [bug 614](bug-614-backup-of-a-shop-said-spent.md).

**How it showed.** With 50 ms of latency, the backup answered `spent` to 10 of 20 paid tokens, in six trials of ten. Sent one at a time, all got `paid`.

**Cause.** The backup must read the mark under every tag that its original used, and missed three kinds. Its one look found no copy if the counter moved meanwhile. That look began past the tags of requests in flight. And a request that was refused for the wallet's own notes passed its tag unread.

**Fix.** If the next tag has a record and the counter has moved, the wallet asks about the new next tag. That also holds before a payment. The look then reads the marks under the tags in flight. And every refusal with error 201 or 202 reads the mark under its tag.
To count a look only if the counter stood still would have kept a busy shop at `pending`.

**Cost.** One more question for the look, and one after error 201, about tags that the wallet's requests show anyway.

**Test.** `web/test/paid-once.test.ts`. The command line takes no deliveries.
