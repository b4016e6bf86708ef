# Bug 548: A repeated `take-back` gave up the shop's receipt

**Found by** a separate test of the wallets.

**How it showed.** A `take-back` was killed, and typed again. That ended with error 716, and the proof of payment was gone for good.

**The cause.** The command first finished the earlier operation, and then counted itself as the second.

**The fix.** If the token is already being taken back, the command carries that operation through and reports it. It costs nothing.

**The test.** [`shops.rs`](../../crates/harbormint/tests/wallet/shops.rs).
