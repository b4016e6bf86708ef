# Bug 1109: a payout that an empty shop has refused is paid when it is repeated after a restore

**Open.** A separate test of the shop found it.

A shop that held nothing refused a payout with error 712. The program made it under a new key after the next sale. After a backup was put back, it repeated both calls, and paid 60.00 for 30.00.

A refused call uses no key, and a shop with no note cannot [close one](bug-1091-failed-transfer-is-paid-after-a-restore.md). The manual said to repeat all calls after a restore. It now says to leave the refused ones out, and to try a refused call again under the same key. A program that does either pays once, but the shop itself has not changed.

Keeping the payout `pending` until there is money would end it, at the price of paying at some later time what release 0.5 called `failed`. It was not tried.

`a_payout_that_an_empty_shop_has_refused_is_not_paid_after_a_restore` is expected to fail.
