# Bug 461: A shop's token that a restore took back read `spent`

## How it showed

A separate test of the wallets paid a shop that was down, and restored elsewhere. The first device called the token `spent`, with no warning, and `token` printed it again.

## The cause

Since [246](bug-246-silent-shop.md) a payment that waits for its shop did not end, and so lost the news that it was overtaken.

## The fix

It ends as `overtaken`, unless it was seen spent before. `token` prints no token that is known to be spent.

## The cost

A shop that took the token in time, and whose answer was lost, is not asked for its receipt again by the overtaken device.

## The test

[`shops.rs`](../../crates/harbormint/tests/wallet/shops.rs).
