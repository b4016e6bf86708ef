# Bug 115: after an upgrade, the web wallet never finished a pending request

**Mended.** It takes a browser's data from before requests were salted. The 12 words brought the money back.

**Who found it.** A tester, in a separate review of the fix for [bug 102](bug-102-unchecked-token-in-the-browser.md).

**How it showed.** The page of `4fccf01` left a receive pending, and was upgraded. The new one showed "Cannot read properties of undefined" for good, and that money could not be spent, 7 times of 7.

**The cause.** Our own fixes gave each draft a salt, and took it that all have one.

**The fix.** A draft without one is sent as it was then. It must not get one, since it may have been accepted.

**The test.** `a request that an earlier version drafted without a salt is finished`, in `web/test/restores.test.ts`, failed before the fix. The tester's case was run again, but the fix had no review of its own.

**What it cost.** Nothing. Pending redemptions, locks and restores of that version have not been tried across the upgrade.

**Since then** the data has a version, and that branch is part of [one migration](../web-wallet-steps.md#data). The test is in `web/test/migration.test.ts`.
