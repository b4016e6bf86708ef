# Bug 1109: a payout that an empty shop has refused is paid when it is repeated after a restore

**Mended.** A separate test of the shop found it.

A shop that held nothing refused a payout with error 712. The program made it under a new key after the next sale. After a backup was put back, it repeated both calls, and paid 60.00 for 30.00.

**The cause.** A refused call uses no key, and a shop with no note cannot [close one](bug-1091-failed-transfer-is-paid-after-a-restore.md). So it told of a failure that nothing outside its books recorded.

**The fix.** An empty shop takes the transfer down as unfunded, and answers `pending`. With its next note it closes the key, and only then says `failed`, with error 712. If the books are lost before that, nobody has been told that it failed.

Paying it once there is money was rejected: that would pay, days later, what release 0.5 called `failed`. So was an answer of 503, after which a person would still try a new key.

**What it costs.** Such a transfer is `pending` until the next sale, and then costs the fee of one change. A pending refund counts against its order meanwhile. The books' format is the same: an empty `error` marks the row.

The tests are `a_payout_that_an_empty_shop_has_refused_is_not_paid_after_a_restore` and `a_refund_that_an_empty_shop_cannot_pay_fails_with_the_next_sale`.
