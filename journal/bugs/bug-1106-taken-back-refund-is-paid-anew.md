# Bug 1106: a restored shop pays a refund anew that was taken back

**Mended.** A separate test of the shop found it.

A refund by token was taken back and made as a payout. After a backup was put back and both calls were repeated, the customer had 100.00 for an order of 50.00.

To `pay_once` a key is free again once its token has come back, and only the books knew that the refund had ended.

The shop now pays with `pay_at_most_once`, to which such a payment is done. The repeat is `done` with no token. That costs no call. A refund that was taken back while it was still `pending` ends in the same way.

The test is `a_refund_that_was_taken_back_is_not_paid_anew_after_a_restore`.
