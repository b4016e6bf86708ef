# Bug 833: `check` did not say what a shop had answered

**Found by** a separate test of the wallets.

**How it showed.** A shop was down at `pay`, and up at `check`. Of a signed payment `check` said only that somebody had spent the token. Of a refused one it gave no reason.
The same test had a lead: an answer that began with a byte-order mark counted as none, though the web wallet took it.

**Cause.** `check` dropped the report of a delivery that had ended. And the JSON parser takes no such mark.

**Fix.** `check` tells that report with the operation, and the mark is skipped. Exit statuses stay as they were, and it costs nothing.

**Test.** `a_payer_loses_nothing_whatever_a_shop_answers` in [`requests.rs`](../../crates/harbormint/tests/wallet/requests.rs).
