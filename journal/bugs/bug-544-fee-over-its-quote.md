# Bug 544: A token that was taken offline cost more than its quote

## How it showed

It is the web wallet's [bug 286](bug-286-fee-over-its-quote.md), which we looked for in the command line. A payee took a token offline, paid its small notes away, and was then charged for a new stock.

## The cause

The wallet chose the new notes once the mint answered, by the notes that it had then.

## The fix

A deposit or token stores its quote, in a table of its own so that no operation's encoding changes. It does without a stock or padding that would cost more.
A locked token's quote also covers the case that its padding is spent first.

## The cost

A wallet may restock later, and a locked token may cost less than was shown.

## The test

[`fees.rs`](../../crates/wallet/tests/wallet/fees.rs).
