# Bug 1107: after a restore, one order's refund passes for another's

**Mended** for orders that were made by this release. A separate test of the shop found it.

A program used one key for the refunds of two orders, and the second call got error 753. After a backup was put back, that call was `done` with nothing paid, and the first call's repeat got 753.

## The cause

A key that had paid and was not listed under the order was taken for a refund of release 0.5, which listed none.

## The fix

Release 0.5 made no order whose tag follows from its id. Each paid refund of such an order is therefore listed, and a key that has paid and is not listed there is error 753. The treasurer checks the same for a call that was taken down while the mint was silent. Only a key that has paid costs another read.

For an order of 0.5 the ledger does not tell which order a key has refunded, so the reused key still passes there. `test_a_refunds_key_does_not_pass_for_another_order_of_8c260d9b` in `lab/blackbox/test_open_shop.py` is expected to fail.

The test is `one_orders_refund_does_not_pass_for_anothers_after_a_restore`.

The same test saw two more things once each, and neither has been looked into. After the fee had risen above its price, a paid order that the books lacked got error 710. And a paid order read `pending` for a moment, since the backup had it so.
