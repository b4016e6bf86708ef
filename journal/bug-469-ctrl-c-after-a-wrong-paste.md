# Bug 469: After a wrong paste, Ctrl-C does not stop a bash script

## How it showed

It was found while [bug 465](bug-465-ctrl-c-spares-the-script.md) was fixed. Once `request --wait` has refused a paste, Ctrl-C ends it with error 725, and the script goes on. A till's loop needs a second Ctrl-C.

## The cause

The wallet listens for Ctrl-C while it looks at a token, and Tokio never removes its handler. Bash gets the signal too, but stops only if its child has died of it.

## Still open

The wallet would have to put back the signal's default action. That takes unsafe code or a new dependency, and has not been tried.

## The test

[`terminals.rs`](../crates/harbormint/tests/wallet/terminals.rs), where the open case is expected to fail.
