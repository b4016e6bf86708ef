# Bug 1101: after a restore, a cancelled order takes money, and a removed code sells

**Mended** for backups. A separate test of the shop found it. The order is paid once and the shop has the money, but its program may have released the goods.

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

**What is left.** An image brings back an order or a code that no backup had: `an_order_that_no_backup_has_stays_cancelled_on_an_image` is expected to fail. A mark is also missing if the books are lost while the shop is empty or the mint is down, or after a code's fourth removal since the last backup.

The test is `a_cancelled_order_and_a_removed_code_stay_so_after_a_restore`.
