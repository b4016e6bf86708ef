# Bug 1006: an audit that ran during a replacement called a sound mint "NOT backed"

**Mended.** A separate test of changing a running mint found it on `8c260d9b`.

The audit followed the amendments once. It then took each payout whose receipt the newcomer had signed for one without a receipt.
Before it reports anything but "fully backed", it now follows them again, and starts over if the roster or the reserve has changed. A true alarm costs one more round of calls.

`an_audit_that_outlasts_a_replacement_takes_the_newcomers_receipts` shows it.
