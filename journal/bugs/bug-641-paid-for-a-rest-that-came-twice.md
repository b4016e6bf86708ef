# Bug 641: A sale read "Paid" while its first part could be taken back

**Found by** a separate test of the wallets.

**How it showed.** A stall with no signal asked for 1,000 and took 900 that was not locked. The rest came twice, the second time locked. The page then said "Paid".

**Cause.** Once the parts added up, final or not, the next payment counted as a sale of its own, here of 100.

**Fix.** A payment of the rest belongs to its sale until the final parts cover that.

**Cost.** None.

**Test.** `web/test/sales.test.ts`. The command line adds up no parts.
