# Bug 830: `request --wait` did not say what was missing while the mint was silent

**Found by** a separate test of the wallets.

**How it showed.** A stall waited for 1,000, and got a token of 100 that was not locked. The mint did not answer. The command ended with error 722 and named no amount, and a later `check` said "Received 100".

**Cause.** A token was held against its request only once its operation had ended.

**Fix.** An unfinished one is too, also after Ctrl-C. The status stays 3 and the error 722, since the token may yet prove spent.

**Cost.** None. `check` does not repeat what is missing, but [`history` has the request](bug-831-one-token-two-orders.md).

**Tests.** [`tills.rs`](../../crates/harbormint/tests/wallet/tills.rs).
