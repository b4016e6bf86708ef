# Bug 1101: after a restore, a cancelled order takes money, and a removed code sells

**Partly mended:** for backups, and for images that the shop notices. A separate test of the shop found it. The order is paid once and the shop has the money, but its program may have released the goods.

**The cause.** Only the books knew of a cancellation or a removal.

**The fix.** A backup notes which orders and codes it has. If one of those is cancelled or removed, the shop files a mark, and the call waits for that. Each start asks the ledger about them before it takes their payments (`crates/shop/src/revocations.rs`). A code that is made again gets another mark.

| option | why not |
|---|---|
| Cancelling every open order at a restore | It refuses customers who are about to pay. |
| A mark for every cancellation | Each would cost a fee and a round of the mint, and a till's key could spend the shop's money that way. |

A separate test of this fix found four faults, which are mended. `lab/blackbox/test_revocations.py` shows the first two, and the others have no test.

- A restore removed a code that an empty shop had made again. The books now remember having seen its removal.
- An order that was pending in the backup opened again.
- An order that was made during a backup was not noted. The copy and the books are now noted after the snapshot too.
- Books and backups of 0.5 had noted nothing. All that is in use at their first opening now counts as backed up.

**What it costs.** One change for each such cancellation or removal, and one more read at a start. The books have two more tables, which release 0.5 leaves alone. The shop looks at one of them each second, since `key remove` is another process.

**Images.** An image may have orders and codes that no backup had.

- When the shop notices an image or a copy of its folder, such orders expire, unless the ledger has their payments. A customer who was about to pay is refused, and keeps the money. The test is `an_image_takes_no_payment_for_an_order_that_may_have_been_cancelled`.
- A code's removal is now also filed if the code has sold, or the owner's key removes it. Each start asks about all codes, and a code's payment waits for that. The test is `a_removed_code_that_no_backup_has_stays_removed_on_an_image`.

**What is open.** If nothing has reached the ledger since an image, the shop takes it for a folder that was only stopped, and an order that was cancelled since is open again. It is paid at most once, and the shop's program hears of it. An order lives 15 minutes by default. `an_order_that_no_backup_has_stays_cancelled_on_an_image` is expected to fail.

No mark is filed either if a payout has emptied the shop, if a till's key removes a code that has never sold and that no backup has, or after that key's fourth removal of a code since the last backup. An image also takes down a payment for an open order while it waits for the mint.

[A separate review](../review-of-the-tilt-and-the-limits.md) found that these are choices. Its cure, which has not been tried, is to let waiting cancellations share one mark, to ration a till's, and to hold deliveries until the start's check has ended.

**The limit.** A shop that has never held a note, or whose mint is down, can file nothing. `a_cancelled_order_that_an_unnoticed_image_opens_again_is_paid_once_and_announced` asserts what it then does.

The test is `a_cancelled_order_and_a_removed_code_stay_so_after_a_restore`.
