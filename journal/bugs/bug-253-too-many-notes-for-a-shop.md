# Bug 253: A shop was sent more notes than it takes

## How it showed

A separate test of the command-line wallet paid a shop with a stall's takings. The token had more than 128 notes, and taking it back cost a fee.

## The cause

Only the shop's side knew the limit.

## The fix

Notes for a shop are chosen within its limit. The wallet merges them, or refuses before any money moves.

## The cost

Nothing.

## The test

[`shops.rs`](../../crates/harbormint/tests/wallet/shops.rs).
