# Bug 230: a rejected transfer can be made later

**Open.** Found by a separate review.

**How it shows.** A key that has never had money signs a transfer, and gets `no_funds`. Once the money is there, anybody who saw the transfer can have it made. The rejection is unsigned and says "not yet", so no verdict changes.
Our wallets read the balance before they sign.

**The cause.** A final refusal takes a record, and keys are free: see [bug 82](bug-82-free-transfers.md).

**Why it is not fixed.** A transfer names no time. With no record, "rejected, credited, sent again" and "credited, sent" leave the reserve with the same state and the same call.

| option | why not |
|---|---|
| record each refusal | Anybody fills the disk. |
| a pool of records for such keys, or a filter of fixed size | Anybody fills it in seconds, for good. A full filter also refuses sound transfers. |
| every transfer must expire | It would do, but refuses every transfer that wallets have stored or that documented clients make. |

These were reasoned, and not built. A client that needs a bound can set [an expiry](../docs/reserve.md#rules).

**The test.** reserve-server: `a_transfer_that_was_rejected_is_never_made`, which is expected to fail.
