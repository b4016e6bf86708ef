# Bug 248: `pay < request` asked nobody

## How it showed

A separate test of the command-line wallet typed that, and `cat request | harbormint wallet pay`. Both locked 30,000 unseen.

## The cause

A command counted as typed only if standard input was a terminal.

## The fix

A job that an interactive shell has put in the foreground is typed too, and is asked on `/dev/tty`.

## The cost

A typed `receive < token` at a mint with a fee now asks too.

## The test

[`terminals.rs`](../../crates/harbormint/tests/wallet/terminals.rs).
