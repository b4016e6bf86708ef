# Bug 245: `request --wait` lost a sale, or misreported it

## How it showed

A separate test of the command-line wallet gave it the right token while `check` had the wallet, or pressed Ctrl-C while the gateway was silent. The request died, and its token was refused from then on. It refused a token for the wallet's own address, and named no fee. A separate review paid 1 of 740, and got status 0. Like [the web wallet](bug-304-overtaken-till.md), it called a token final after it had read of a restore elsewhere.

## The cause

The request lives only in the command, which gave up like any other. Its report did not follow from the stored operation.

## The fix

With a token in hand it waits for the folder without a deadline, and writes the token down before any question. At a terminal a wrong paste leaves the request waiting. Any other token is taken as `receive` does. Too little is error 735. The wallet remembers the last notice of another device, since a restore that takes nothing from an empty till leaves no line in its history.

## The cost

`receive` and `request --wait` exit with 1 for a token that they have taken, if it is too little.

## The test

[`tills.rs`](../../crates/harbormint/tests/wallet/tills.rs).
