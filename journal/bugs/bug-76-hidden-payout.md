# Bug 76: The web wallet's history hides a payout to the member's account

**Mended.**

## How it showed

A separate review of the wallets found it by reading. An operation was pending during a restore, at a mint that had closed its keyset. Its notes were paid to the member's account at the reserve, as the rest of the balance was.
But no line said so, and the history added up to 16 beside a balance of 0. The command line lists every operation.

## The cause and the fix

Such notes are reissued by a further operation, which the first screen leaves out unless it has cost something. It is now shown if it has paid anything to the account too.
The random histories added up all operations, shown or not, and never met a closed keyset. Now they add up those that are shown, also at such a mint.

## The test

`the history shows all that a restore has had paid to the account`, in `web/test/restores.test.ts`, failed before the fix. It costs nothing.
