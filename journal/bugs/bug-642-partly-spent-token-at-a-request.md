# Bug 642: A partly spent token was not held against its request

**Found by** a separate review.

**How it showed.** `request --wait` kept the unspent part of a token, did not say what was missing, and waited on for the whole amount.

**Cause.** Such a token ends as a failure, which the fix of [bug 466](bug-466-spent-paste-ends-the-request.md) took to mean that nothing had come.

**Fix.** The report says what is missing or too much, and ends the wait, as for any token that is taken. The error stays 201. The web wallet counted that part already.

**Cost.** None.

**Test.** [`terminals.rs`](../../crates/harbormint/tests/wallet/terminals.rs).
