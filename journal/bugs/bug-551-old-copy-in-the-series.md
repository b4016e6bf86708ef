# Bug 551: A copy that `c2d3a44` had opened demoted its original

**Found by** a separate test of the wallets.

**How it showed.** After the upgrade, a `receive` in that copy made the original fail with error 727.

**The cause.** That release marked the copy and gave it an anchor, but left it in the original's series.

**The fix.** The migration moves a marked copy to another series. It costs nothing.

**The test.** [`migration.rs`](../../crates/wallet/tests/wallet/migration.rs).
