# Bug 244: A disk image showed spent money, and printed it in a token

## How it showed

A separate review put an image of a wallet back. Online it showed 5,000 spendable with nothing left, and `send` printed a spent token with status 0. Once it knew of spent notes it advised against the restore that would bring the original's change back.

## The cause

The anchor cannot see an image, and the command line trusted it.

## The fix

Online, a token's notes are reissued first, as in the browser. If the fee or a closed keyset forbids that, the wallet asks whether they are spent. It also looks up the tag that it would use next. If that has a record, the files are a copy.

Only asking is free, but names the token's notes, and so ties every payer to its payee. It also misses a token that the original has made and nobody has claimed yet.

## The cost

Forty tokens of 100 to 2,000 from a deposit of 100,000, with the two programs in turn, at seven guardians on one very busy machine. That is one run, and the new program was a test build.

| fee for a note | | requests | fees for a token | ms: least, median, most |
|---:|---|---:|---:|---|
| 0 | before | 8 | 0 | 38, 52, 155 |
| 0 | after | 40 | 0 | 100, 131, 242 |
| 1 | before | 6 | 6.0 | 44, 69, 206 |
| 1 | after | 40 | 10.3 | 111, 156, 208 |

At a mint that answers questions and orders nothing, `send` ends with 724 and sets notes aside, where it used to print a token. Each online command asks one more question, which shows the next tag early.
An image still shows what its original [paid offline](bug-255-what-the-ledger-cannot-tell.md).

## The test

[`backups.rs`](../../crates/harbormint/tests/wallet/backups.rs) and [`fees.rs`](../../crates/wallet/tests/wallet/fees.rs). In the probe's `free_market_day` the wallet of `c2d3a44` printed 10 spent tokens of 123, and 11 of 376 payments were not made as their status said. Now none was, with a fee or without, and all 5,521 lines of history that were read passed.
