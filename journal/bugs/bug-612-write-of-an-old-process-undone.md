# Bug 612: An upgraded process undid the write of one of `c2d3a44`

**Found by** a separate test of the wallets.

**How it showed.** Two processes shared a `NodeStore`, against the upgrade steps. A token that the old one had accepted was gone in two runs of four.

**Cause.** A write was worked out under the lock on `turn`, which the old release does not take.

**Fix.** Inside LMDB's transaction the store compares the number of the last commit. If that has changed, it works the write out again.

**Cost.** Each write reads the first pages and the list of free ones twice. The upgrade step stays, since the old process still has [bug 282](bug-282-opening-undid-a-commit.md).

**Test.** `web/test/sharing.test.ts`.
