# Bug 545: A restored lock showed a fee of 0

## How it showed

In the first of the [random days](../../crates/harbormint/tests/wallet/days/mod.rs), the histories did not add up to what the words brought back.

## The cause

A restore rebuilt a lock's line without its fee.

## The fix

A lock hands in exactly its amount and one fee for each of its notes, so the line gets that. It costs nothing.

## The tests

Those days, and [`fees.rs`](../../crates/wallet/tests/wallet/fees.rs).
