# Bug 241: A request was paid again after a restore

## How it showed

A separate test of the command-line wallet paid a request in person, restored, and locked the amount a second time. `pay --offline` of a paid request said 712 if too little was left.

## The cause

Only a table that no restore can rebuild tied a request to its payment.

## The fix

A lock of the request's amount to its payee counts as its payment, as in [the web wallet](bug-271-request-paid-again-after-a-restore.md). A restore lists claimed locks too. That is asked before anything else.

## The cost

A restore collects each lock that was ever made, and the history has a line for each. A token that is not locked [leaves no trace](bug-255-what-the-ledger-cannot-tell.md).

## The test

[`backups.rs`](../../crates/harbormint/tests/wallet/backups.rs) and [`tills.rs`](../../crates/harbormint/tests/wallet/tills.rs).
