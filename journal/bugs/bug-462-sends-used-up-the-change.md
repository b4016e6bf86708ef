# Bug 462: Online sends used up the change for paying offline

## How it showed

A separate test of the wallets made five online sends at a mint with a fee. From then on the wallet paid none of 15 prices offline.

## The cause

With a fee, the reissue of [244](bug-244-disk-image-printed-spent-tokens.md) always handed in small notes, and never bought a stock.

## The fix

It buys a stock if the wallet could otherwise not pay every price up to 8 times the amount, and the stock raises that limit.

## The cost

The fees of those stocks, which are in the quote.

## The test

[`fees.rs`](../../crates/wallet/tests/wallet/fees.rs).
