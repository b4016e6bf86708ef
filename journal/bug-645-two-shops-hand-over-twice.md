# Bug 645: Two example shops on one store handed an order over twice

**Found by** a separate test of the wallets.

**How it showed.** Each delivery went to both processes at once. There were 106 hand-overs for 100 orders.

**Cause.** The example looked for the order's file, acted, and then wrote the file.

**Fix.** It creates the file exclusively, and that is the hand-over. Only the process that has made it prints the line.

**Cost.** After a kill between the two, the order has its file and no line.

**Test.** `web/browser-test/shop.test.ts`.
