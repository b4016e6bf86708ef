# Bug 250: A restore that was killed at its start could not be run again

## How it showed

A separate test of the command-line wallet killed `restore < backup` before its first commit. The same command then said that there was no wallet.

## The cause

The empty file counted as a wallet, so standard input was not read.

## The fix

A folder has a wallet unless opening it says that there is none.

## The cost

Nothing.

## The test

[`backups.rs`](../../crates/harbormint/tests/wallet/backups.rs).
