# Bug 1099: on a restored wallet, a payroll pays a row twice

**Mended.** A separate test of payrolls found it. A machine died when only the third of a payee's three rows had reached the mint. The first two were then left out, and a restored wallet paid the third again.

## The cause

A payee's rows have the keys 1, 2, 3 and so on, and went out together, so the ledger could have any gap. A repeat asked about one key more than the file has rows, and stopped at a free one.

## The fix

One recipient's payments go in waves of 1, 1, 2, 4 and so on, and each waits for the one before. So no paid number is above twice the highest before a gap, and a repeat asks that far.

## What it costs

A payee with n rows takes about log2(n) more rounds. A payroll with one row for each payee is as fast as before. A gap that release 0.5 has left may still be too wide.

The tests are `a_restored_wallet_finds_a_paid_row_behind_a_gap` and `a_slow_payment_is_overtaken_by_none_of_its_recipients_later_waves`.
