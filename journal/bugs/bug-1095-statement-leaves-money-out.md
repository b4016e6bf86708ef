# Bug 1095: after a restore, the shop's statement does not add up

**Mended.** Three separate tests found it. `ledger.csv` lacked the sales that came after the backup, and with a wallet from the words also its earlier fees.

## The cause

The statement dropped each sweep's amount, since it took the books to have a row for every sale in it. Nothing stood for what an earlier wallet had done.

## The fix

The wallet's history adds up to the balance, and each row of the books now takes only its own amount out of its operation's row. What is left of a sweep is "Sales that the books lack".
Rows from before a wallet's first restore are taken out of what that has found, so their lost fees are one row. Any other row that this wallet has not moved gets an opposite one. After a restore, each order's `operation` is looked up anew.

The tests are `an_order_that_came_after_the_backup_is_paid_once` and `nothing_is_paid_twice_and_the_statement_adds_up_whenever_a_backup_is_put_back`.
