# Bug 1156: fees that have covered a loss are paid out

A separate test of the reserve found it on `8c260d9b`. The mint had 5.10 in fees, and the reserve lost a deposit of 2.00. `recover adopt` asked for no money, since fees cover a loss first. The audit then showed 5.10 as owed to nobody, operators paid that out, and the last redemption was never paid.

**Cause.** The ledger caps a payout by its own count of fees, and knows nothing of losses at the reserve.

| option | verdict |
|---|---|
| The adoption carries the loss, and the ledger lowers its count | It changes a signed motion and the trailer. It does nothing for a mint that has adopted already, and a later top-up would not bring the fees back. |
| An adoption needs the whole loss paid in | It keeps a mint paused for money that it has. It does nothing for earlier adoptions either. |
| **Operators check the fees against the reserve** | No format changes, and it covers any loss, however it came. |

**Fix.** The audit divides the fees into those that are free and those that are spent. `amend propose` and `approve` audit the mint before they approve a payout, and refuse more than is free.
Approvals can be older than the loss, and a cheat could add the last one later. So `recover adopt` also refuses while its operator's approval of such a payout stands. Both steps take t operators, so an honest one sees both.

**Cost.** Approving a payout of fees needs the reserve, and takes as long as an audit. The dashboard still shows the ledger's count.

**Tests.** `fees_that_have_covered_a_loss_are_not_paid_out`, and `f_liars_can_neither_free_spent_fees_nor_hold_back_free_ones`.
