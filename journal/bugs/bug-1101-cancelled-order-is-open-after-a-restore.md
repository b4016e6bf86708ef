# Bug 1101: after a restore, a cancelled order takes money, and a removed code sells

**Partly mended:** but for a shop that holds no note, and for a till beyond its ration. A separate test of the shop found it. The order is paid once and the shop has the money, but its program may have released the goods.

**The cause.** Only the books knew of a cancellation or a removal.

**The fix.** A backup notes which orders and codes it has. If one of those is cancelled or removed, the shop files a mark, and the call waits for that. Each start asks the ledger about them before it takes their payments (`crates/shop/src/revocations.rs`). A code that is made again gets another mark.

| option | why not |
|---|---|
| Cancelling every open order at a restore | It refuses customers who are about to pay. |
| A mark of its own for every cancellation | Each would cost a fee and a round of the mint, and a till's key could spend the shop's money that way. |

A separate test of this fix found four faults, which are mended. `lab/blackbox/test_revocations.py` shows the first two, and the others have no test.

- A restore removed a code that an empty shop had made again. The books now remember having seen its removal.
- An order that was pending in the backup opened again.
- An order that was made during a backup was not noted. The copy and the books are now noted after the snapshot too.
- Books and backups of 0.5 had noted nothing. All that is in use at their first opening now counts as backed up.

**What it costs.** One change for each such cancellation or removal, and one more read at a start. The books have two more tables, which release 0.5 leaves alone. The shop looks at one of them each second, since `key remove` is another process.

**Images.** An image may have orders and codes that no backup had.

- When the shop notices an image or a copy of its folder, such orders expire, unless the ledger has their payments. A customer who was about to pay is refused, and keeps the money. The test is `an_image_takes_no_payment_for_an_order_that_may_have_been_cancelled`.
- A code's removal is filed whether a backup has it or not. Each start asks about all codes. The tests are `a_removed_code_that_no_backup_has_stays_removed_on_an_image` and `a_code_that_a_till_has_removed_before_any_sale_stays_removed_on_an_image`.
- The cancellation of an order that no backup has files a mark that nobody reads. It takes the wallet's next tag, and so gives any older image away. All cancellations that were due when it began share it. The tests are `an_order_that_no_backup_has_stays_cancelled_on_an_image` and `cancellations_that_wait_together_share_a_mark`.
- No payment is written down before the start has asked the ledger: `an_image_takes_down_no_payment_before_it_has_heard_the_mint`.

**What that costs.** Each cancellation waits for a change, or for 10 s if the mint is down, and the shop pays its fee. So at a mint with a fee, a payout of a balance that was read before a cancellation fails with error 712. If the keyset is closed without a wind-down, the mark pays the smallest note to the shop's own account. A payment that comes while a restarted shop has not reached its mint must be delivered again, and its order may expire meanwhile. The payer then keeps the money. No format changes.

A till's key must not use the money up on fees. So at a mint with a fee it gets four such marks between two sales (`a_till_costs_four_marks_at_most_between_two_sales`). The count is in memory, since a till cannot restart the shop, and the books' `marks_left` counts for one code only. With no fee, its marks are filed unless 1,000 are waiting.

**What is open.** No mark is filed if a payout has emptied the shop, [as in bug 1098](bug-1098-shop-answers-from-an-old-image.md#what-is-open), beyond a till's ration, or at a mint that winds down, where each would pay a whole note out to the shop's own account. If nothing else has reached the ledger since an image, that order is open again. It is paid at most once, the shop's program hears of it, and it lives 15 minutes by default.
`an_order_that_was_cancelled_after_a_whole_payout_stays_cancelled_on_an_image` and `a_cancellation_beyond_a_tills_ration_is_filed` are expected to fail. Refusing the till's fifth cancellation would end the second case, but would leave that order open for certain.

**The limit.** A shop that has never held a note, or whose mint is down, can file nothing. `a_cancelled_order_that_an_unnoticed_image_opens_again_is_paid_once_and_announced` asserts what it then does.

The test is `a_cancelled_order_and_a_removed_code_stay_so_after_a_restore`.

**The cost in calls.** A cancellation takes two at the gateway. In a separate test, two sales and five cancellations a second passed its default limit, and sales then took up to 14 s.
