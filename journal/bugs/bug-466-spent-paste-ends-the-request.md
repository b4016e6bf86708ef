# Bug 466: A spent token ended `request --wait`

## How it showed

A separate test of the wallets pasted a spent token at a terminal. The command ended, and the right token then got error 718.

## The cause

The fix of [bug 245](bug-245-waiting-request-lost-its-sale.md) waited on after an error. A spent token gives the report of a failed operation instead.

## The fix

Such a report leaves the request waiting too. A token that is taken whole still ends it, even if it is too little.

## The cost

None.

## The test

[`terminals.rs`](../../crates/harbormint/tests/wallet/terminals.rs).
