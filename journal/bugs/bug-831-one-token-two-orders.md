# Bug 831: One token paid one order at the till, and another in the history

**Found by** a separate test of the wallets.

**How it showed.** `request --wait` for order A-2 got a token that was locked to the earlier request A-1. It said that A-2 was paid, and `history` said A-1.

**Cause.** Only the report knew which request was shown. The wallet stored the one that the token was locked to, and none for a token that was not locked.

**Fix.** The request that is shown is written down with the token, as in the web wallet.

**Cost.** None. Earlier lines of the history stay as they are.

**Test.** [`tills.rs`](../../crates/harbormint/tests/wallet/tills.rs).
