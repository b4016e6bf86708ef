# Bug 465: Ctrl-C at a prompt did not stop the script around it

## How it showed

A separate test of the wallets ran `request --wait` in a loop. Each Ctrl-C made a new request, and Ctrl-Z and Ctrl-\ did nothing. Ctrl-W erased no word.

## The cause

Since [bug 247](bug-247-paste-at-a-terminal.md) the wallet reads these keys itself, and it sent no signal.

## The fix

It puts the terminal back as it was, and then signals the foreground job. After Ctrl-Z and `fg` it prompts again. Ctrl-W erases a word.

## The cost

Keys that `stty` has reassigned are not followed. [Bug 469](bug-469-ctrl-c-after-a-wrong-paste.md) is left.

## The test

[`terminals.rs`](../../crates/harbormint/tests/wallet/terminals.rs).
