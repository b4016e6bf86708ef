# Bug 550: After `&` and `fg`, Enter did not end a paste

**Found by** a separate test of the wallets.

**How it showed.** `request --wait &`, and then `fg`: there was no echo, and the command hung.

**The cause.** The wallet read the terminal's modes while it was in the background, where they are those of the shell's line editor.

**The fix.** It first calls `tcdrain`, which stops it until it is in the foreground. It costs nothing.

**The test.** [`terminals.rs`](../../crates/harbormint/tests/wallet/terminals.rs).
