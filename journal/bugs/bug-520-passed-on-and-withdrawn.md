# Bug 520: a lost payout that was passed on and withdrawn could be spent again

**Found by** a separate review, as what [bug 357](bug-357-withdrawn-payout-is-paid-again.md) left. A separate test of the servers reproduced it.

**How it showed.** A backup lacked a payout to A, her transfer to B, and B's withdrawal. A was paid again and deposited the money, while B's debit waited.

**The cause.** A waiting debit bound only its own account. The keeper's records have no transfers, so "A paid B" and "C paid B" leave the same disks: the money may be in any account.

**The fix.** While a debit waits, no account pays: transfers and new debits are rejected with 628, which settles nothing. Credits and payouts go on, so the mint's repayments end the usual wait unaided.
Otherwise the keeper enters the lost transfer, or bears the loss by a credit. A debit that no credit could cover is refused, or it would stop the reserve for good.

`--from-records` now needs `--reference`. Without one each run was a new entry, so a keeper who repeated the command debited twice.

**The cost.** One waiting debit, also a mistaken one, holds all transfers and deposits of that reserve. The keeper's command and the reserve's log at a start say so, and guardians' dashboards do not.

**What cannot be mended.** A lost transfer whose payee has not withdrawn it leaves no trace. Its payer has the money again, and no money is made.

**The tests.** reserve-server: `a_payout_that_was_passed_on_and_withdrawn_cannot_be_spent_again`. federation: `a_copy_takes_a_debit_only_from_the_keepers_records`.
