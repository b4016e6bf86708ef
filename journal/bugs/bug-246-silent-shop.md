# Bug 246: A silent shop lost its proof, and stopped `check`

## How it showed

A separate test of the command-line wallet lost a shop's answer and ran `check NUMBER`. The shop was never asked again. While one shop was down, `check` made no change, and `check --all` asked nothing.

## The cause

A payment that was seen spent forgot its token. `check` returned at the first silent shop.

## The fix

Such a payment keeps its token until the shop answers, also after a `take-back` that came too late. `check` does the rest, and then exits with 3.

## The cost

`check` exits with 3 for a dead shop until the member gives up with `take-back`.

## The test

[`shops.rs`](../../crates/harbormint/tests/wallet/shops.rs).
