# Bug 1107: after a restore, one order's refund passes for another's

**Mended** for refunds that this release has paid. A separate test of the shop found it.

A program used one key for the refunds of two orders, and the second call got error 753. After a backup was put back, that call was `done` with nothing paid, and the first call's repeat got 753.

## The cause

A key that had paid and was not listed under the order was taken for a refund of release 0.5, which listed none.

## The fix

Release 0.5 made no order whose tag follows from its id. Each paid refund of such an order is therefore listed, and a key that has paid and is not listed there is error 753. The treasurer checks the same for a call that was taken down while the mint was silent. Only a key that has paid costs another read.

A shop that has orders of 0.5 files one mark before it lists its first refund. Any key that has paid at a later position is listed too, whichever order it is repeated for. That costs such a shop one change, and one read for each refund. `test_a_refunds_key_does_not_pass_for_another_order_of_8c260d9b` in `lab/blackbox/test_shop.py` shows it.

**The limit.** If release 0.5 has paid the refund, and the backup is older, nothing says which order it was for. A repeat for the right order and a reuse for another then find the same ledger and the same books. Both are answered with the first payment, so nothing is paid twice.

The test is `one_orders_refund_does_not_pass_for_anothers_after_a_restore`.

The same test saw two more things once each, and neither has been looked into. After the fee had risen above its price, a paid order that the books lacked got error 710. And a paid order read `pending` for a moment, since the backup had it so.
