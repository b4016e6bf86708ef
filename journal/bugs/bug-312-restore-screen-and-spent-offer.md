# Settings promised what a restore does not do, and Receive offered a spent token

**Found by** a separate test of the screens, in Chromium with touch.

**How it showed.** "Restore this wallet" said that it cancels uncollected payments, and their tokens stayed good. It quoted one fee, and its offer then another. At a mint with a fee, "Receive 64?" came before "already spent".

**Cause.** The text was that of a new phone, which knows no tokens. The first fee was for the notes at hand, before the search. Receive quoted a token without asking whether it could be taken.

**Fix.** The text says that the payments in this history stay good. Only the offer names a fee. Receive calls `checkToken` before it asks.

**Cost.** At a mint with a fee, a restore from the settings always takes two confirmations, and Receive waits up to 2 s for a silent mint.

**Test.** `web/browser-test/rivals.test.ts`. It also shows on the screens what was mended in the library: one's own collected token, a final token entered again, a stale offer, a fee after a restore during a deposit, and an overtaken redemption.
