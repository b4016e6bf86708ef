# Bug 288: An empty till passed over a restore, and called a spent token final

**Found by** a separate test of the web wallet.

**How it showed.** As bug 304, at a till that had redeemed everything.

**Cause.** A wallet with no notes took every notice for old, and skipped pages. A request also went by the number of operations, which two restores can share.

**Fix.** The purse counts the restores that it learns of. Only a wallet's first reading of the list skips pages.

**Cost.** An empty wallet reads as many pages as any other.

**Test.** `web/test/asking.test.ts`.
