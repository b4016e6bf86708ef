# Bug 631: a shop's backup says `spent` if deliveries overlap

**Open. Found by** a separate test of the wallets. It is a gap in the fix of [bug 614](bug-614-backup-of-a-shop-said-spent.md).

**How it shows.** With 50 ms of latency, the backup answered `spent` to 10 of 20 paid tokens, in six trials of ten. Sent one at a time, all got `paid`.

**Cause,** by reading. `counterOfCopy` finds no copy if the counter moves during its question, and the process never looks again.

**Left to try.** Count the look only if the counter stood still. No test shows the bug yet.
