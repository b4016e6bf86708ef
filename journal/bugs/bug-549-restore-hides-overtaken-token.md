# Bug 549: `restore` ended a token as overtaken, and did not say so

**Found by** a separate test of the wallets.

**How it showed.** After a restore elsewhere, `restore` on the first device left a dead token unmentioned. Its line in `history` could have two full stops.

**The cause.** A restore reads the notices itself, and its report had only what was pending or new.

**The fix.** Every command reports the tokens that became overtaken while it ran. That costs two reads of the files.

**The test.** [`shops.rs`](../../crates/harbormint/tests/wallet/shops.rs).
