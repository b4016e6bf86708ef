# Bug 1662: after a restore, a refund's `operation` named another customer's refund

**Mended.** A separate test of the shop found it.

**How it showed.** After a restore from the words, 2 of 8 refunds shared their number with a later one. `take-back` for one of them voided another customer's token.

**The cause.** A restored wallet numbers its history anew, and only the orders followed that.

**The fix.** Refunds and payouts follow too. One that the restored wallet does not know by its key has no number.

**The test.** wallet: `a_refund_keeps_no_number_of_the_history_before_a_restore`.
