# Bug 1676: just after a restore, a shop can answer from its backup

**Open.** A separate test of the last fixes found it. No money is lost.

**How it shows.** A backup is made while an order is `pending`. The order is then paid and refunded. In the first second after that backup is put back, it reads `pending`, and the repeat of its refund gets error 754, which says that the order's status does not allow one.

**The cause.** A start holds back answers about open orders until it has asked the ledger. Pending ones are taken up beside that, and nobody waits for them.

**What could mend it.** `recall::order` could wait for those that the start has taken up, and give error 757 meanwhile. That was not tried.

**Two more cases.** A refund that was taken back reads `done` until the start has asked about it, which takes a minute for each 200 refunds by token. And a code that was removed and made again is gone if the shop is lost within a second, since `create_code` does not wait for its mark.

**No test** shows these.
