# Bug 613: A restore left out a lost redemption of `c2d3a44`

**Found by** a separate test of the wallets.

**How it showed.** `c2d3a44` began a redemption, and an accepted loss gave it up. It stayed pending in both wallets, and a restore there succeeded without its money.

**Cause.** That release kept no request to make again, and a search collects only notes that the wallet has never had.

**[The first attempt](../patches/bug-613-take-it-back.patch) made money.** It took back the request's notes and kept its change too: 1,000,000 became 1,068,352, which overdrew the keyset.
The change cannot just be dropped, since the reissue after the loss has replaced it by then.

**Fix.** A search ends such a redemption with error 736, if the ledger has no record of it and the reserve signs that it is not paid. Of the balance and the notes that are unspent again, it keeps notes worth exactly the balance and the unpaid amount, and drops the rest.

**Cost.** The dropped notes stay unspent. A restore into a new wallet finds them, as it finds [all that a loss revives](bug-252-wallet-after-a-loss.md).

**If no notes make that sum,** as when the change is spent, the smallest revived note that covers the rest is reissued as that rest and a surplus, which is dropped in the same write. To put the whole note in the balance and drop the surplus later was rejected: it could be spent in between. At a closed keyset no note can be cut, and the rest is lost.

**Tests.** [`losses.rs`](../../crates/wallet/tests/wallet/losses.rs) and `web/test/losses.test.ts`. The first, and `web/test/known-bugs.test.ts`, have what is open.

**Since then** a restore cuts one note if no notes make the sum, and drops the part that is not the member's. That part also pays the fee for the cut.
