# Bug 468: Some scripts are asked "Go on?"

## How it showed

A separate test of the wallets ran scripts from a terminal, with `( harbormint wallet pay < request & ) | cat` and with `exec harbormint wallet pay < request`. Both waited for an answer.

## The cause

Since [bug 248](bug-248-pay-from-a-file.md), any parent in another process group passed for an interactive shell, also the one that adopts an orphan.

## The fix

The parent must be in the same session. That mends the first script. The ids now come from `nix`, which only the lab had used: the group of init may be 0, and `rustix` cannot represent that.

## The limit

After `exec`, the wallet has the parent, group and terminal of a typed command. No fix is possible: a person who types `torsocks harbormint wallet pay < request`, or uses a launcher of their own,
also runs a shell script that ends in `exec`. The processes, files and environment are the same, and that person must be asked, or pays unseen as in bug 248. So the wallet asks, and such a script gives `--yes` or `--json`.

## The test

[`terminals.rs`](../../crates/harbormint/tests/wallet/terminals.rs), which asserts that default.
