# Bug 469: After a wrong paste, Ctrl-C did not stop a bash script

## How it showed

It was found while [bug 465](bug-465-ctrl-c-spares-the-script.md) was fixed. Once `request --wait` had refused a paste, Ctrl-C ended it with error 725, and the script went on. A till's loop needed a second Ctrl-C.

## The cause

The wallet listens for Ctrl-C while it looks at a token, and Tokio never removes its handler. Bash gets the signal too, but stops only if its child has died of it.

## The fix

After Ctrl-C at a prompt, the wallet prints error 725, puts the signal's default action back, and dies of it. At the first prompt it used to die before it had printed anything, also with `--json`.

## The cost

One more dependency, `signal-hook`, in place of unsafe code.

## The test

[`terminals.rs`](../../crates/harbormint/tests/wallet/terminals.rs).
