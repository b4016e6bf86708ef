# Bug 249: Amended gateways showed the member to the guardians, or were never tried

## How it showed

A separate test of the command-line wallet removed a wallet's only gateway. From then on all its questions went to the guardians, unannounced. A fifth gateway was never tried.

## The cause

An empty list meant `--direct`, and the list was cut at four.

## The fix

A wallet with none left keeps its invite's, as the web wallet does. All are tried.

## The cost

With many dead gateways, each gets less of a question's time.

## The test

[`amendments.rs`](../../crates/harbormint/tests/wallet/amendments.rs) and [`routes.rs`](../../crates/harbormint/tests/wallet/routes.rs).
