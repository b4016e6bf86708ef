# Bug 1676: for a second after a restore, a paid order can read `pending`

**Open.** A separate test of the last fixes found it. No money is lost.

**How it shows.** A backup is made while an order is `pending`. The order is then paid and refunded. In the first second after that backup is put back, it reads `pending`, and the repeat of its refund gets error 754, which says that the order's status does not allow one.

**The cause.** A start holds back answers about open orders until it has asked the ledger. Pending ones are taken up beside that, and nobody waits for them.

**What could mend it.** `recall::order` could wait for those that the start has taken up, and give error 757 meanwhile. That was not tried.

**No test** shows it.
