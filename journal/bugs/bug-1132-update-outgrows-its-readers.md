# Bug 1132: after many rotations, a mint update no longer helps an offline payee

**Mended.** A separate test of the wallets found it.

After 36 rotations a payee had missed only the last. The web wallet's update had the whole chain, which was too long for the command line to read. The command line's own was cut at 512 KiB, and silently lacked the newest links.

Both wallets now keep to 512 KiB. Asked for no particular links, they give the newest that fit, which are some 25 rotations at a mint of four. The command says what it has left out.
A payee that is further behind needs `--after N`, or `after` in the library, once for each 512 KiB. The web wallet's screen shows the newest part first, and has a button for the others, which the library gives as `mintUpdates`. No test presses that button.

`crates/wallet/tests/wallet/updates.rs` and `web/test/updates.test.ts` show it.
