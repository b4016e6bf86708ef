# Bug 472: at a mint with a fee, the web wallet's sends use up its change

**Found by** trying on the library what a separate test had found in the command-line wallet.

**How it showed.** With a fee of 1, a wallet deposited 100,000 and made 15 sends of 100 to 2,000, online. In three runs `offlineReach` was 0 or 1 from the fifth send on.

**Cause.** With a fee, a send's reissue always handed in small notes, and never bought a stock.

**Fix.** The web wallet follows the rules of [462](bug-462-sends-used-up-the-change.md) and [463](bug-463-sends-piled-up-notes.md).

**Cost.** The fees of those stocks, which are in the quote.

**Test.** `web/test/fees.test.ts`.
