# Bug 740: The example shop handed an order over twice

**Found by** a separate test of the wallets.

**How it showed.** Two shops on one store got each delivery at the same time, and made 106 hand-overs for 100 orders. One shop that was killed in a hand-over made it again.
The shop also answered `invalid` to a body that came in chunks, even if its token had paid.

**Cause.** `handOver` looked for the order's file, printed its line, and then wrote the file. The body's size was taken from `Content-Length`.

**Fix.** The order's file is the hand-over, and is created exclusively. The body's bytes are counted as they come.

**Cost.** A kill can now lose the line of the log. No order of two separate steps is safe from a kill between them, so the goods follow the file.

**Test.** `web/browser-test/shop.test.ts` freezes a shop in a hand-over, and starts a second.
