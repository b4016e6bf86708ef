# Bug 467: After a restore, `history` hid an unclaimed lock

## How it showed

A separate test of the wallets restored a wallet with 20 claimed locks and an unclaimed one. `history` showed only the claimed.

## The cause

The restore gave unclaimed locks the lowest numbers, and `history` shows the highest.

## The fix

They get the highest.

## The cost

None. The restore's own line still comes before all that it finds, so it may need `--last`.

## The test

[`tills.rs`](../../crates/harbormint/tests/wallet/tills.rs).
