# Bug 254: Damaged words went unnoticed, and a long backup could not be read

## How it showed

A separate test flipped a bit in [the web wallet's words](bug-272-damaged-node-store.md), and this wallet too worked on with other words or counters. Another left a lead: a payroll's backup, with a line for each payee, could pass the 1 MiB that `restore` reads.

## The cause

SQLite keeps no checksum. The list of payees had no bound.

## The fix

The words and counters have a checksum, and a wrong one is error 704. A backup lists the oldest 3,000 payees. Only locks without a memo need that list, and they are the oldest.

## The cost

A member with more than 3,000 unclaimed locks of `977a911` must name the rest with `--paid`.

## The test

[`files.rs`](../../crates/wallet/tests/wallet/files.rs), and `a_payrolls_backup…` in [`locked.rs`](../../crates/wallet/tests/wallet/locked.rs).
