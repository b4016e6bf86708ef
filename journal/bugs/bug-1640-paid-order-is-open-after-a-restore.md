# Bug 1640: an order that was paid is open after a restore

**Mended.** A separate test of the fix for [bug 905](bug-905-cashed-cheque-is-never-swept.md#a-cheque-of-release-05) found it.

**How it showed.** Customers with wallets of 0.5 paid at once, while the shop's program paid out its whole balance. After a restore from a backup and the words, 40 of 108 paid orders were `open` for good, although the shop had had their money.

**The cause.** The marks of such sweeps are filed one at a time, and each takes a note. A payout passed their queue and took the last one. The shop then gave the marks up, and called the orders paid.

**The first fix** had a new transfer wait behind that queue for 10 s, and kept a mark that could not be filed as due. Another separate test found that a payout passed those too: 5 of 16 paid orders were open after a restore, although the shop had sold again.

**The fix.** No refund or payout begins while a mark is due, whatever it is for: the treasurer files them itself first (`crates/shop/src/filing.rs`). A sweep's mark is due as soon as the sweep has ended, and a lock keeps the transfer from beginning in between. The wallet's own turn to spend could not do that, since the mark needs it.
That lock is fair, so a transfer waits only for the sweeps that were under way. Nobody holds it while waiting for a note, so no timeout is needed. A mark that the wallet refuses for good is passed over, and so cannot lock the money in.

| Option | Why not |
|---|---|
| Waking the task that files marks after each sweep | It would only shorten the race. |
| Keeping a note back | A payout could no longer take the whole balance: see [bug 1098](bug-1098-shop-answers-from-an-old-image.md#what-is-open). |

**What it costs.** In a rush of such cheques, a refund or payout is `pending` until their marks are filed, which may be more than 10 s. At a mint with a fee those marks are paid first, so a payout of a balance that was read before them can fail with error 712. The format is the same.

A mark still stays due if fees have used up all that those sales brought, or the owner empties the wallet of a stopped shop by hand.

**The tests** are `orders_that_old_cheques_have_paid_stay_paid_after_a_whole_payout_and_a_restore`, which no longer sells again before its restore, and `a_payout_lets_a_mark_that_is_due_go_first`.
