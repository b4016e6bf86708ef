# Bug 463: Large online sends piled up notes

## How it showed

In a separate test of the wallets, 40 large sends at a mint with no fee left 1,356 notes, where `c2d3a44` left 74.

## The cause

Each reissue bought a whole stock, and handed in only 32 spare notes.

## The fix

A send first merges a pile of spare notes, by the rule of `check`. To hand in more with the reissue would set its requests apart from the web wallet's.

## The cost

Some large sends make one more request, which is free.

## The test

[`fees.rs`](../../crates/wallet/tests/wallet/fees.rs).
