# Bug 613: A restore left out a lost redemption of `c2d3a44`

**Found by** a separate test of the wallets.

**How it showed.** `c2d3a44` began a redemption, and an accepted loss gave it up. It stayed pending in both wallets, and a restore there succeeded without its money.

**Cause.** That release kept no request to make again, and a search collects only notes that the wallet has never had.

**Fix.** A search ends such a redemption with error 736, if the ledger has no record of it and the reserve signs that it is not paid. The command-line wallet gives its unspent notes to the restore. The web wallet no longer knows which they were, so it collects all unspent notes that it has dropped, as a new wallet would.

**Cost.** If the reserve is silent, the restore must be repeated.

**Tests.** [`losses.rs`](../crates/wallet/tests/wallet/losses.rs) and `web/test/losses.test.ts`.
