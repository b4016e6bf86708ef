# Bug 1101: after a restore, a cancelled order takes money, and a removed code sells

**Open.** A separate test of the shop found it. The order is paid once and the shop has the money, but its program may have released the goods.

Only the books know of a cancellation or a removal. The guide now says to repeat both, which is no fix.

Cancelling every open order at a restore would refuse customers who are about to pay. A mark under the order's own tag would let the ledger decide, but costs a fee and a request for each cancellation, and an empty shop has no note for it. Neither was built.

`a_cancelled_order_stays_cancelled_after_a_restore` is expected to fail.
