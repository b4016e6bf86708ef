# Bug 247: A paste was cut short, or ran on into the shell

## How it showed

Separate tests pasted at the prompts. A token of over 4,095 characters was called mistyped. Of several lines the wallet read only the first few, and the shell got the rest, secrets included, and kept them in its history. A title and the first words could pass for a backup, and restore an empty wallet.

## The cause

The wallet read lines in the terminal's canonical mode, and stopped at an empty one or at twelve words.

## The fix

It reads keys, and judges the text only once a line has ended and the terminal is silent. What is left unread is thrown away.

## The cost

A wait of 0.3 s. No existing timer is about the terminal, and not every terminal marks a paste's end.

## The test

[`terminals.rs`](../../crates/harbormint/tests/wallet/terminals.rs).
