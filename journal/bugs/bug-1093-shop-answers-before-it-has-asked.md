# Bug 1093: a restored shop answers before it has asked the ledger

**Mended.** A separate test of the wallets and the shop found it.

| It showed as | because |
|---|---|
| Paid orders read `expired` or `open`, could be cancelled, and stayed so. | The shop asked the ledger in the background, and any read wrote `expired`. The next start asked only about open orders. |
| An order with a refused cheque in the backup stayed `open`, though another had paid it. | A refusal names one conflict, and the shop did not read the tag after `spent`. |
| A shop on an unfinished restore held nothing, and failed refunds for good. | Nothing carried the search on. |

## The fix

A shop passes three stages: it finishes a restore, asks about its open orders, and is then current. Until then it writes no expiry and makes no transfer, and a call that depends on either waits 10 s and gets error 757.
An order that its own wallet has swept is `paid` with no network. Its upkeep finishes whatever else is pending in the wallet, and a task that ends takes the process with it.

A refund of an order that release 0.5 has wrongly called `expired` or `cancelled` now asks the ledger, and so makes it `paid`.

## What it costs

A shop that starts while its mint is down cannot show its open orders, its sales or its balance.

The tests are `a_shop_finishes_its_restore_and_asks_the_ledger_before_it_answers` and `a_refused_cheque_in_the_backup_hides_no_payment`.
