# Bug 643: A deposit that had to wait was told to "redeem later"

**Found by** a separate review.

**How it showed.** After an adoption, the mint defers a claim whose transfer the pinned journal lacks. The command line then blamed too many payouts.

**Cause.** Both kinds of deferral are error 303, whose words are about redemptions.

**Fix.** For a deposit the wallet names the missing transfer. The web wallet never showed those words for one.

**Cost.** None.

**Test.** [`stuck.rs`](../../crates/wallet/tests/wallet/stuck.rs).
