# Bug 467: After a restore, `history` hides an unclaimed lock

## How it showed

A separate test of the wallets restored a wallet with 20 claimed locks and an unclaimed one. `history` showed only the claimed.

## The cause

The restore gives unclaimed locks the lowest numbers, and `history` shows the highest.

## Still open

`history --last` shows them. Giving them the highest numbers mends it, and changes the number that two tests expect of a restored lock.

## The test

[`tills.rs`](../crates/harbormint/tests/wallet/tills.rs), where it is expected to fail.
