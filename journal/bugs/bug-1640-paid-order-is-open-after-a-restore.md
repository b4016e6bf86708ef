# Bug 1640: an order that was paid is open after a restore

**Partly mended.** A separate test of the fix for [bug 905](bug-905-cashed-cheque-is-never-swept.md#a-cheque-of-release-05) found it.

**How it showed.** Customers with wallets of 0.5 paid at once, while the shop's program paid out its whole balance. After a restore from a backup and the words, 40 of 108 paid orders were `open` for good, although the shop had had their money.

**The cause.** The marks of such sweeps are filed one at a time, and each takes a note. A payout passed their queue and took the last one. The shop then gave the marks up, and called the orders paid.

**The fix.** A new refund or payout waits behind the marks that are queued, for 10 s at most. A mark that still cannot be filed stays due in the books, beside the revocations, and is filed once the shop has a note.

**What it costs.** In a rush of such cheques, a refund or payout takes up to 10 s longer. The wait has an end because a mark may itself be waiting for notes that a transfer holds. The format is the same.

**What is open.** If a payout has passed the queue all the same, and the books and the wallet are both lost before the next sale, those orders are open after the restore. No money is lost. Keeping a note back would cure this, as it would [bug 1098](bug-1098-shop-answers-from-an-old-image.md#what-is-open). No test shows it.

A separate test found that the next sale does not always end this. If it is paid out at once, the marks stay due: 5 of 16 paid orders were open after a restore, in two runs with a slow gateway. With 6 s between sale and payout, none was. A new transfer waits only for the queue, and a sale does not wake the task that files due marks.

**The test** is `orders_that_old_cheques_have_paid_stay_paid_after_a_whole_payout_and_a_restore`.
