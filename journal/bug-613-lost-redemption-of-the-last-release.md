# Bug 613: A restore leaves out a lost redemption of `c2d3a44`

**Open. Found by** a separate test of the wallets.

**How it showed.** `c2d3a44` began a redemption, and an accepted loss gave it up. It stayed pending in both wallets, and a restore there succeeded without its money.

**Cause.** That release kept no request to make again, and a search collects only notes that the wallet has never had.

**[The attempt](bug-613-take-it-back.patch).** A search ends such a redemption with error 736, if the ledger has no record of it and the reserve signs that it is not paid. The command-line wallet gives its unspent notes to the restore. The web wallet no longer knows which they were, so it collects all unspent notes that it has dropped, as a new wallet would.

**Why it lost.** A separate test found that it made money. The wallet took back the request's notes and kept its change too: 1,000,000 became 1,068,352, which overdrew the keyset.
Dropping the lost request's outputs as well is left to try. Until then, the words find the notes in a new wallet.

**Tests.** [`losses.rs`](../crates/wallet/tests/wallet/losses.rs) and `web/test/known-bugs.test.ts`, which are expected to fail.
