# Bug 1121: a key's repeat says that nothing was paid

**Mended.** A separate test of the wallets found it.

`cash-out --key` was paid, and was repeated while the reserve was down. It exited with 1, which means that the payment is never made, so a script would pay some other way.

## The cause

Every error before the key had been looked up gave status 1. So did a repeat while the first command still had the wallet, one that was stopped, and one on another device while the mint was silent.

## The fix

A command with a key begins in doubt, and leaves it only once the ledger has shown the key free. Until then any error gives status 3, unless it is about the command line itself, so that no run of it can have paid.
The wallet also keeps the reserve's answer about each cash-out address, so that repeat gives the first result with no reserve.

A *first* command with a key now also exits with 3 if the mint is silent, where it exited with 1. No wallet can tell that from a repeat of what another device has paid. It is safe to run again.

The first two tests in `crates/harbormint/tests/wallet/repeats.rs` show it. The web library has no keys.
